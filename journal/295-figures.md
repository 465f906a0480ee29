# 295. The figures with few writers on one machine

The commands are in [the manual](../docs/performance.md), and the figures that these replace are in [270](main-job.md#270-figures-of-the-second-release-and-of-the-first).
Each cell is ack p50/p99, delivery p99 (ms), and the cores of servers and client. Columns are the three rounds. No run had a violation.
"Old" is 2a076a4. "Wait" is how long the virtual CPUs waited for the host, in seconds. Retention is 1 GiB on five nodes, where 270 had 2 GiB.

We tried 600,000/s first, and it missed. The new version had fewer syncs (5,400 to 6,900 a second against 9,000 to 9,900 on a quiet host) and a lower median, but a longer tail. That was not traced.

```text
Main job at 1f84d6dd, 600,000/s for 60 s. Wait: old 189, 1, 4; new 3, 2, 1.
old  12.4/164.4 183.3 7.4 2.4   8.4/20.02 20.7 6.8 2.0   9.3/20.3 20.9 6.8 2.1   (p99.9 314, 36, 28)
new  6.2/20.03 20.8 5.7 1.9     7.2/28.2 29.2 5.6 1.9    7.8/50.0 56.2 5.6 1.9   (p99.9 48, 53, 144)

Five nodes at 73fc5d2f, 4 s. BookKeeper (BK) was primed at 300,000/s. Wait: old and BK together 233, 11, 7; new 16, 8, 6.
new 500k, 60 s     5.9/15.2 15.4 5.4 1.7      6.3/18.9 19.4 5.4 1.7      6.7/17.4 17.7 5.4 1.8
new 6400           2.7/35.7 36.1 0.7 0.2      3.1/82.1 82.4 0.8 0.2      2.8/97.6 98.0 0.8 0.2
new 400k           5.5/11.1 11.4 4.6 1.6      6.4/23.0 24.5 4.9 1.8      6.6/18.0 18.4 4.8 1.7
new 500k           5.8/15.4 15.6 5.1 1.8      7.2/14.2 14.1 5.2 1.8      7.5/15.1 14.5 5.2 1.8
new 700k           9.9/32.5 33.4 5.9 2.0      14.0/30.4 31.6 6.1 2.1     18.0/38.5 39.8 5.8 2.2
new peak           997,504                    853,968                    834,016
new dispatch 250k  5.0/14.6 16.5 4.7 4.4      7.8/95.3 106.7 5.5 5.3     6.8/63.9 63.9 5.2 4.9
new dispatch 400k  6.3/36.4 38.5 6.1 5.5      9.9/72.6 82.8 6.7 6.0      9.9/84.4 93.5 6.5 5.9
new dispatch 550k  12.8/174.6 194.2 7.3 7.0   19.1/156.7 182.5 7.7 7.2   18.6/169.7 174.6 7.5 7.5
old 6400           3.9/18.2 18.7 1.0 0.1      2.5/10.5 10.5 0.7 0.1      2.8/321.3 321.8 0.8 0.1
old 400k           10.4/22.0 22.5 7.2 1.9     6.1/13.3 13.6 7.2 1.6      6.4/13.9 14.3 7.1 1.6
old 500k           12.4/37.3 38.1 7.5 2.2     9.6/28.6 29.3 6.6 1.8      7.4/14.6 15.3 7.1 1.8
old 700k           20.2/46.5 51.8 7.4 2.6     12.3/32.3 34.1 6.8 2.2     13.4/32.6 33.9 6.7 2.2
old peak           865,040                    930,704                    839,152
old dispatch 250k  13.8/45.3 47.3 8.9 6.8     6.7/40.4 43.3 8.6 7.7      6.6/20.5 22.4 8.9 7.6
old dispatch 400k  32.7/153.1 153.6 8.4 7.5   8.7/41.7 47.3 8.7 8.9      8.6/43.3 48.4 8.8 8.9
old dispatch 550k  54.4/285.2 337.7 8.5 8.4   30.5/165.1 181.0 8.7 9.5   14.0/153.3 174.1 9.3 10.2
BK 6400            2.3/8.4 12.8 0.6 0.3       1.5/5.3 8.4 0.4 0.2        1.8/5.3 8.6 0.4 0.2
BK 400k            3.6/21.5 28.2 7.4 3.4      2.8/16.2 26.6 5.7 3.2      3.0/18.9 30.5 5.7 3.2
BK 500k            4.5/21.6 27.1 7.0 3.9      3.1/23.0 31.0 6.5 3.5      6.0/28.1 33.8 6.6 3.5
BK peak            652,732                    747,161                    633,070
BK dispatch 250k   3.4/13.2 17.4 6.3 5.9      2.0/10.5 17.2 7.2 6.4      2.6/11.0 17.4 7.1 6.6
BK dispatch 400k   4.2/39.7 45.5 6.6 6.2      3.0/21.7 24.8 6.9 6.6      4.0/34.8 40.2 6.4 6.2

Twelve nodes at 90137a3b, 4 s, 512 MiB of retention, new only. Wait: 57, 4, 7.
single 5000    3.7/15.8 16.0 3.1 1.0       3.0/7.9 8.0 2.3 0.7      3.0/6.1 6.3 2.2 0.8    (25,000 wake-ups and 3,300 syncs a second)
single 100k    5.2/25.7 27.1 7.0 3.9       4.5/18.4 19.1 7.0 3.9    4.4/18.9 20.2 7.3 3.9
single 200k    7.5/28.8 28.3 7.7 4.9       6.7/17.5 18.5 7.4 4.8    6.3/19.9 19.5 7.4 4.8
single 300k    10.0/55.7 57.6 8.9 5.7      7.8/33.8 36.4 7.8 5.4    10.7/33.6 44.5 8.2 5.4
single 400k    24.0/126.1 142.1 10.2 6.5   12.7/41.8 44.0 9.1 6.2   13.8/62.2 63.9 8.9 6.3
dispatch 100k  4.5/19.7 21.5 4.3 3.3       4.0/45.4 47.2 4.4 3.4    4.2/51.4 53.1 4.7 3.5
dispatch 250k  8.3/38.8 39.7 7.2 4.6       5.5/29.6 31.2 5.8 4.2    6.9/36.4 38.2 7.3 4.5
futures 100k   3.6/35.9 36.2 4.1 3.9       3.7/64.0 61.6 4.0 4.1    3.7/11.8 12.1 3.9 3.7
```

`single` at 100,000/s took 7 server cores just after its priming, and 4 about 40 s later, with futures. So twelve nodes may not have settled in 20 s. That was not checked.

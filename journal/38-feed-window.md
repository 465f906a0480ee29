# How many stripes a reader pulls at once

**Problem.** Four filtered readers kept up with only 30% of a 640 MB/s log, and one reader through relays was several times
slower than a direct one. All runs here are on tmpfs, with 1 KiB messages, on 32 cores that other work shared.

```
bench/main-job --data /dev/shm/feed --retention 1GiB --rate 600000 --topics 4 --read-topics 1 --readers 4 --seconds 6 --warmup 6
```

**Cause.** No thread was saturated. A reader had at most ten stripes of 4,096 positions under way, however little its filter
passed. At a load average of 260, a pull took 100 to 500 ms on cold servers, so ten of them covered less than 600,000
positions a second. The readers fell behind retention, and did not recover from that while the load lasted.

**Choice.** Count the window in bytes. A pull's credit is the most that a recent stripe took, between 1/64 and 1/10 of the
reader's total, and a reader that is behind opens as many as fit. The bound on credit is unchanged. Pulls beyond ten are
closed after 3 s at an idle tail. This takes in 2bbfe51, which gave a filtered reader two pulls for each server.

Replays of about 2 GB by one reader, in GB/s of log passed. Old (f3fdad0) and new clients took turns on one cluster, twice
each, with four passes in a process. Each figure is the median of the last three passes.

| Reader | Load average | Old | New |
| --- | --- | --- | --- |
| One topic of four, from 5 brokers (*) | 240 | 1.5, 2.7 | 3.0, 3.5 |
| One topic of four, from 2 relays (*) | 53 | 2.5, 4.1 | 6.0, 5.2 |
| One key share of four, from 2 relays | 26 | 3.0, 3.2 | 4.3, 8.0 |
| No filter, from 2 relays | 26 | 1.8, 1.8 | 2.1, 2.1 |
| The same with a buffer of 256 MiB | 26 | 2.1, 2.4 | 2.4, 2.7 |

(*) With an earlier limit of 40 pulls, as are the simulator's figures and the runs of the command above.

In the simulator (`FeedTest`), with 20 ms added to its link, a reader of an eighth of the keys replays 400 stripes in 662 ms,
down from 1,717. A reader with no filter takes 1,721 ms either way.

With `--keys 10000 --read shared --members 4 --readers 4` in place of the topics, at a load average under 20, both kept up.
Delivery p99 was 200 ms before and 87 ms after, in one run each.

## What it did not fix

**The command above shows no gain.** It mostly measures the machine's load. The old code failed twice at load averages of 108
and 260, and kept up three times, at 92 to 191. The new code failed once at 224, and kept up twice at about 110. On a warm
cluster the old client failed one run of four and the new none of three. Where both kept up, the median delivery took about
twice the median acknowledgement.

**A reader with no filter is still slower through relays**, at about 2 GB/s against 6 to 7.8 directly. With ten pulls open,
most stripes arrived in 4 to 20 ms, and all waited for the slowest, at 20 to 30 ms. But four times the buffer gains only 15 to
30%, so the window is not the whole cause. No thread used more than a third of a core. Filtered readers cause the same fills
and are faster, which points at the sending of whole stripes. I did not find out more.

**Cost.** A reader that is behind can have servers fill 64 stripes for it, and can exceed its credit by a frame for each.

The limit of 64 pulls later became four for each server ([82](82-spreading-stripes.md)), and [83](83-measuring-reads.md) has more on the reader with no filter.

# On thin links, repair delays acknowledgements two to four times

**Open.** Found by `bench/repair`.

**How it shows.** On links of 60 Mbit/s at 60% of the peak, each second's ack p99 rose from 229 ms to 795 while repair ran, and from 291 to 1,159 in another run. The aim is 1.5 times. Beside 20 messages a second it rose from 171 to 389 for 6 s, where 0.6 stayed at 185 and took 17 s. No publish failed. The machine was busy.

**To stage it.** `bench/repair --megabytes 100 --link 60 --segment 3MiB --share 0.6`.

**Cause.** Not traced. The budget judges the mean delay of each stage, and an acknowledgement crosses several full links. A request is at least 64 KiB, which holds such a link for 9 ms.

**Test.** None shows it. `BackgroundWorkTest` has links of 1 Gbit/s, where the p99 rises 1.4 times.

# What stopped Weft on separate machines

The hardware is in [docs/scale.md](../docs/scale.md). This is the order in which things broke.

1. **Getting machines.** A request for 41 was refused. Ten minutes later we got 14, then 113 of 135 more, and a request for 105
   with four cores was refused. So 96 brokers was the largest size, on two cores, and there was no run near 1,000.
2. **The checker.** It kept a bit for each position and group, which would be 300 MB for each of 300 groups in ten minutes of
   Kestrel's load. It now keeps runs. This was worked out beforehand, not hit.
3. **New files.** With `retention.bytes = 4GiB` (9f4c547), 48 brokers had a p99 of 1,475 ms at 22,500 messages a second each, with
   processors to spare. Six brokers passed the same rate, but only in their fourth trial, by when trimming had begun. Appending
   gave 175 MB/s on these disks and overwriting 1,540. With 1 GiB, files are reused after 15 s, and 48 brokers passed 25,200 each.
   The commit changed too (78cabfc), so the cause is likely and not isolated. A cluster that never trims stays on the slow path.
4. **Filtered readers** passed only 215,000 positions a second while 480,000 were published, and no link or processor was full.
   A reader had at most ten stripes of 4,096 positions under way, so a stripe's 190 ms set the pace. A filtered reader now takes up
   to 64 (2bbfe51), and 480,000 held for ten minutes. At 640,000 they got 437,000, on new JVMs with the busiest broker at 92%.
   The cost is less credit for each stripe, and more idle pulls at the tail.
5. **A shard's failover grows with the load**: 494 and then 258 ms with 30 brokers at 600,000 a second and no readers, 1,180 ms
   with 48 brokers and 300 groups, and 1,810 ms with 96. **Not solved.** In the two long ones, the logs show the takeover itself done
   within 0.3 s of the verdict, so the time goes after it. Each time the new owner was the root leader's node, and only in the 258 ms
   case had it run a shard before. Our guess is uncompiled code on two busy cores meeting every broker's resends. It is untested.
   A second move of the same shard, to even the counts, turned out to cost as much ([101](101-old-and-new-on-the-same-machines.md)).
6. **The tail at 96 brokers.** The p99 passed 100 ms at 21,000 a broker, where 48 had 67 ms, and the median went from 25 to 36.
   The voters were 74% busy against 59%, most of it in the tunnels. We did not find out whether they or the slowest brokers are the
   cause. More shards, on machines of their own, is the next thing to try.
7. **Relays and stripes.** One stripe is served by one relay, so at a low rate and a wide fan-out a large ring works one relay at
   a time. With 24 relays at 15,600 messages a second, the median delivery took 2,976 ms with the default ring, 5,190 ms with stripes
   of 64 positions, and 173 ms with rings of one. The default is unchanged, as it suits a log that is faster than one link.

## Before the second attempt

We went back to study 5 and 6, and to run 1,000 machines. Seven requests in an hour, for 4 to 25 machines, were refused, so
these were found without any. The eighth was granted and then grew to 1,000 ([69](69-a-thousand-machines.md)), too late to fix what it showed.

8. **Herding**, found in the first runs' records and reproduced in the simulator, is the likely reason for stopping at 40% of
   the link, and may be part of 5 and 6 ([67](67-uneven-brokers.md)).
9. **First-run code** was confirmed as a part of 5, on one core ([68](68-one-core.md)).
10. **The epoch tree's bytes.** A voter sent 21 MB/s at 19,000 batches a second, with no reader anywhere. At 1,000 brokers that
    would have been more than its link, so nodes now follow the epochs only on demand ([65](65-a-thousand-simulated-nodes.md)).

## Notes on the first runs

Also seen: a voter that had just restarted was declared dead once while it started, and joined again within 0.3 s. In the run with
96 brokers, the script got no leader from `weft status` while the first seed was restarting, and so did not kill the leader.

On one machine, an earlier `bench/scale change` at a load of 90 had a wait of 418 ms while the last first voter was retired. The
later one had 71 ms there, and 307 ms while five JVMs started. Neither was traced.

**Wrong in the method.** The first socket count of `bench/scale kestrel` was taken as the run ended and missed the publishers'
sockets, so it is now taken halfway. Steps of 20% make "100% of linear" coarse: 6 to 48 brokers all passed the same step and failed the next.

## The first figures for adding brokers

End to end up to the acknowledgement, with no readers.

**Two cores a broker**, at 78cabfc, where publishers did not yet do that. The rate rose in steps of 20% until the p99 passed the bound.

| Brokers | 6 | 12 | 24 | 48 | 96 |
| --- | --- | --- | --- | --- | --- |
| Messages/s | 151,000 | 303,000 | 605,000 | 1,209,000 | 1,519,000, or **63% of linear** |
| Ack p50 / p99, ms | 21 / 76 | 22 / 62 | 21 / 59 | 27 / 76 | 25 / 72 |

The aim is 85%. 96 brokers took 2,015,000 at a p99 of 106 ms. The figure for 6 is from 4445fa1 with 2bbfe51's change.

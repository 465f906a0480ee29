# What do 500 machines do with this release?

[The seventh and ninth questions](kestrel-with-readers.md#seventh-question) asked. **1,000 machines were refused,** so these runs had 500, the most that were to be had.
Brokers have one core, which their tunnels share, and stand in 20 racks. The median broker lost 3 to 19% of its core to other tenants, and the worst over half. Links were not measured, since the processors fill first. Each column is one run, with JDK 25.

```sh
bench/machines --roots 1-5 --sequencers 6-12 --set shards=6 --clients 13-49 --brokers 50-499 --rack ... --retention 1GiB --probe 0 \
  --publishers 14800 --groups 37 --drain 20 --rates 650000:25,1500000:15,2700000:10,3600000:10,2160000:35 \
  --fault 10:kill:7,67,87,... --fault 25:kill:leader
```

| Messages/s for each broker | 48 brokers, at 4b6519f4a | 450, at the same | 450, with the leader's fixes |
| --- | --- | --- | --- |
| Seconds until ready | 9 | 16 | 16 |
| 3,333: ack p50 / p99, ms | 36 / 151 | 111 / 8,180, and 56% carried | 32 / 171 |
| 6,000 | 46 / 172 | 108 / 613 | 60 / 282 |
| 8,000 | 84 / 230 | 207 / 2,566, and 94% carried | 106 / 4,260, all carried |
| 10,000 | 100 / 315 | Not run | Not run |
| 4,800, and a rack is killed: slowest ack | 502 | **It never recovered** | 6,488 |
| Then the leader | 553 | There was none to kill | 12,910, in a client that had lost 61% of its processors |
| Acknowledged and read, with no violation | 27 M | 160 M, and 19 M more had no outcome | 209 M |

The first run on 450 found [a fault that stopped the cluster](bugs/lead-churns-on-450-brokers.md). With it fixed, each broker carries 80% of what it does among 48, but only with a tail of seconds.

**A lost rack is far worse than the 0.7 s that release 0.4 had** [in the same layout](scale-of-0.4.md#do-hundreds-of-brokers-work), on other hosts. The lead changed three times in the four seconds after the kill, and the backlog took the rest of the run.
The voters' longest syncs in that minute took 0.4 and 0.8 s, which may be their disks or their threads. That was not traced. The cluster had also not quite recovered from the step before.

## The smaller runs

450 brokers on 57 machines of four cores, with the first compiler only. They served to profile the voters, and their brokers were short of processors throughout.

| Code | Offered | Slowest ack after the rack, ms | After the leader | Changes of leader |
| --- | --- | --- | --- | --- |
| 4b6519f4a | 1,000,000/s | 3,146 | 17,039 | About 16 |
| With more patience for new leaders, and bounded plans | 1,000,000 | 4,030 | 7,995 | 4 |
| With more patience, one pass over open segments and the quick count | 600,000 | 1,278 | 745 | 2, one of them as repair began |

## What stands in the way

In the last profile no method had over a twentieth of the leader's time, and its thread was busy for 0.4 of a core. What is left grows with the open segments, of which every broker has one for each of its copy sets.
A lost rack closes a seventh of them, and every closing and every new segment is a command and a change that each of 462 nodes applies, on a core that is already 70 to 90% busy.
Sending each node only the segments that it holds, or closing a rack's segments in one change, would cut that. Neither was tried.

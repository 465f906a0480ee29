# What fills a link among 1,000 brokers?

**The problem.** At 40 M messages a second, in batches of 64, each of 1,000 brokers takes in and sends 123 MB/s. That is 49% of a link of 250 MB/s, so little is left for anything that grows with two things at once.

## The benchmark

`weft-testing/simulate --scale 1000` runs production nodes in the simulator: five voters, 11 sequencers, 1,000 brokers and 100 relays in 20 racks. 400,000 publishers draw one of 2,550 topics for each batch.
3,000 programs each read one topic, and 600 of them share theirs with three others.

One small message stands for a batch, and each frame that has its mark counts and queues as 64 KiB more. Work takes no time, so this says nothing of processors.
Two figures that nodes derive from sizes are corrected on their way: readers' rates are enlarged, and lanes' weights are zeroed. So it leaves out the preferred brokers, which may each take 64 MB/s where the mean is 41, and would then send 77% of such a link.

## What changed

| Limit | Change | Before | After, by itself |
| --- | --- | --- | --- |
| Each lane registered each topic through the root's log | A lane that has asked 16 times, and once more for each 16 topics that it knows, fetches all names | 300 commands for 300 topics. With 1,000 brokers, a fifth of the load was offered for half a second and 44% of that carried, at an ack p50 of 287 ms | Under 20 commands |
| A deletion emptied every lane's list | The view's fact names the topics and the deletion before. A lane that has missed one forgets all | 300 commands again | 1 |
| Each node that a reader asked about floors fetched the table of topics | Beyond 64 nodes, it asks by name until 32 names are open at once | The leader sent 224 MB in 0.4 s, acks took 490 ms, and the busiest voter changed twice | No table is sent |
| A broker pushed to 1,024 filtered readers | Only the filters' memory bounds them | 1,024 of 1,100 got pushes | All |
| A reader dialled every broker that had refused, each 5 s | They take turns | 151 dials of 151 | 64 at most |
| Each connection for pushes had its own checker | One for each loop | 4.4 KB more for each, or 8 GB of this benchmark's heap | |
| A quarter of the servers, and each relay's parent, fetched every stored slice from its three replicas | 16 do, and relays first | About 375 servers, so 250 MB/s from a replica (computed) | 11 MB/s (computed) |
| Slices rode in the root's log up to 8 MB/s, and so down the tree of epochs | 2 MB/s beyond 256 nodes | At 270,000 batches/s a voter sent 60% of its link, 112 MB/s of it epochs. A broker took in 74%, nearly all of it appends, which was not traced | A quarter of those epochs (computed). Acks between 75,000 and 300,000 batches/s pay for storing |
| `ShardLink` was paced by all members | By the members for each owner of shards, and 50 at least | 8 ms from 200 members | 5.6 ms for 1,116 and eight shards, and 2 ms for 250 and six. Not timed by itself |

`ManyTopicsTest`, `ManyReadersTest` and `InlineSlicesTest` have the small cases. The table of topics was not among the limits that we had worked out, and only this run showed it.

## The result

One run, with all changes but the one for inline slices, which are not used at this load. It took 17 minutes and 24 GB of heap. All times are simulated.
The 1,116 nodes were ready after 0.6 s. In the measured second they carried 635,000 batches, with an ack p50 / p99 of 34 / 61 ms, and 55 / 140 for delivery. The slowest took 343 ms, so some backlog of the step before was still draining.

| Role | In: mean, busiest | Out: mean, busiest | What the busiest sends, MB/s |
| --- | --- | --- | --- |
| Voter | 3%, 3% | 3%, 10% | 24 of consensus |
| Sequencer | 9%, 12% | 5%, 7% | 12 of appends, in 19,000 frames |
| Broker | 51%, **61%** | 52%, **66%** | 91 of copies, and 75 of pushes and fetches |
| Relay | 14%, 36% | 40%, 60% | 151 to subscribers |

**Brokers miss the aim of 60%.** Nothing central is near it. The busiest took 10% more than the mean from publishers, and served about 30 MB/s more than it took. We take that for stored slices or late pushes' fetches, and did not trace it.
Publishers even out their load only when queues form, which they hardly do at 66%. With 40 publishers for each broker in place of 400, the busiest of 250 brokers sent 69% by chance alone.

**The faults were not run to their end at this load,** since each simulated second took six minutes.

| Run | A lost rack: slowest ack or delivery, ms | A lost leader |
| --- | --- | --- |
| 100 brokers at their full load, with an earlier form of the benchmark and before these changes | 314 | 255 |
| `ScaleTest` with 1,000 nodes and 20,000 batches/s, acks only | 134, with the leader in the rack | |

## Not changed

| Limit | Why |
| --- | --- |
| Tags have 12 bits | Entries that match wrongly cost a reader no payload. Batches of many topics were not run |
| The archive leases one range of 128 MiB for each commit, and 256 at once | That bounds an archive of the whole log at 16 GB/s, or about 45 archivers. Stand-ins cannot show it, since ranges are cut by bytes. Longer ranges would mend it, and also shorten the fact that lists the leases |
| Clients stay with their first seed for a while | 3,400 programs that started in the same millisecond with one seed had it send 146 MB. The benchmark gives each another seed, as programs that have run for a while have |

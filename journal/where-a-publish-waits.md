# Where does the time of one publish go?

Figures are from 32-vCPU AMD EPYC virtual machines with JDK 25, where five nodes with f = 2, the load and one disk share a machine. Retention is 512MiB. No step had a violation.
[A trace](alternatives/publish-trace.patch) stamps each batch, commit, epoch, long turn and pause with the machine's one monotonic clock. Each table is one run unless it says otherwise.

## The main job at 500,000 messages a second

This is 10 s of batches of 64 KiB, on a host that took no processors away. The load generator saw 5.1 / 10.0 ms. Times are in ms.

| Phase | Median | p99 | Mean in the slowest 1% of batches | What it is | Limit |
| --- | --- | --- | --- | --- | --- |
| To the broker, and the answer back | 0.30 | 1.0 | | Sending, and two wake-ups | 0.11 |
| Gathering in the writer | 0.16 | 2.0 | 1.5 | Waiting for more bytes, or for the pacer | 0 |
| Storing three copies | 1.52 | 4.1 | 3.9 | Disk: one write takes 0.75, and the slowest of three counts. The rest is sending, and waiting for a commit in flight | 0.25 |
| Until an epoch takes the descriptor | 1.14 | 2.9 | 2.2 | Waiting for the epoch before, and for the pacer's 2 ms | 0.04 |
| Committing the epoch | 1.20 | 3.4 | 2.5 | Disk: a voter's 4 KiB take 0.71, behind the copies. The rest is two hops, and the slowest of three | 0.18 |
| The shard's answer to the broker | 0.15 | 0.6 | 0.5 | Sending | 0.04 |
| **All, as the client's loop sees it** | **4.9** | **9.5** | | The two syncs with their hops take over half, and waiting for rounds a quarter | **0.6** idle, **3.2** at this load |

The idle limit counts eight hops of 0.04 ms, two syncs of 0.1 ms and 64 KiB at 2.2 GB/s twice. The limit at this load takes its two syncs from fio on the same machine, just afterwards.
There 15 writers made the same bytes durable in pieces of the same size, beside three that synced 4 KiB 500 times a second:

| fio | A large write: p50 / p99 | 4 KiB |
| --- | --- | --- |
| 1,640 MB/s, as for 500,000/s | 1.47 / 2.7 | 1.43 / 2.6 |
| 2,280 MB/s asked, as for 700,000/s. It carried 2,165 | 2.6 / 5.0 | 2.3 / 4.5 |

So a publish takes 1.5 times what two bare syncs in a row take under this load. fio is no strict limit: Weft's own writes were quicker, probably since they come from huge pages.

At 700,000/s on that machine, the medians were 3.2 for storing, 1.5 until the epoch and 1.8 for its commit, and the whole had 8.1 / 22.8 over 30 s. Every one of the slowest 1% lay beside a write of over 5 ms, against an eighth of all batches.
That rate is more than fio carried, and 82% of Weft's peak there.

The servers took 5.0 cores at 500,000/s: the lanes 3.2, the root 0.9, and views, the index and keeping most of the rest. In a profile on another machine, 2.0 of the lanes' 3.4 were system calls, 0.14 checksums and 0.19 copies.

## Attacks on the largest parts

The switches turned within one cluster, for 4 s each. Cells list the medians of their turns.

| At 500,000/s | p50, ms | Cores |
| --- | --- | --- |
| Writers send at 128 KiB, as they do when they find their links congested | 4.9, 5.1, 5.5, 5.4 | 5.2 to 5.5 |
| They wait for their last sync, as they do otherwise | 5.5, 5.6, 6.1, 6.4 | 4.8 to 5.0 |
| They send at 128 KiB, but never use several copy sets | 5.2, 5.6, 5.2, 5.6 | 5.1 to 5.4 |
| **Another machine:** at 128 KiB | 6.6, 5.5 | 5.9, 5.5 |
| And four commits in flight, for two | 5.3, 5.6 | 5.9, 5.5 |
| Or epochs 1.2 ms apart, for 2 | 5.2, 5.5 | 5.5, 5.4 |
| Or both | 5.4, 5.0 | 5.6, 5.4 |

None was kept. The first two rows explain why runs disagree: queues on the shared disk look like congested links, so a cluster is in either state for a minute at a time. One has 0.7 ms less, and the other 0.4 cores fewer.
Neither meets both targets. What a shorter wait saves, the disk takes back for the further syncs.

Telling a node's loops of new segments only every 20 ms saved about 0.2 cores in their own threads. It was not kept: it delays failovers that need a new segment, and segments of the usual size change twelve times less often.

## The tail

Cells say what part of the slowest 1% of batches lay beside an event, and what part of all did.

| | Main job, 500,000/s, in five steps | `single`, 450,000/s |
| --- | --- | --- |
| A write of over 5 ms, as its loop sees it | 37 to 94%, and 1 to 5% | 100%, and 28% |
| A pause of some node's collector, which takes about 5 ms | 31 to 52%, and 1 to 2% | 96%, and 8% |
| An image of the root | 5 to 17%, and 2 to 4% | 25%, and 21% |

| Cause | What was tried | Result |
| --- | --- | --- |
| Images of the root | A log asked for one as soon as it had to grow, which was every 5 MB for an image of 3 MB. It now grows to six times its image | **Kept.** `single` has 1.8 to 2.1 a second in the cluster, for 5.8. The main job has as many as before |
| Pauses | A heap that keeps 75% free, and a young generation of 192 MB | 0.3 a second for 2.2 in the main job, and 0.4 for 2.0 in `single`. A node takes 260 MiB more. The p99 was no better, since that run's disk stalled |
| | [A heap that keeps 70% free](alternatives/roomier-heap.patch), with a young generation in proportion | About half as many pauses. Not kept: `weft-testing/limits` passed with 993 MiB of 1,024, where an earlier build had 877 |
| Cutting down spare extents | They wait while the load is heavy | **A wrong guess.** Cuts went with 49% of the slowest, but the best step of all had 58 a second. The files grew to 6 or 7 GB, and the cuts came a minute later |

With memory to spare, `WEFT_JAVA_OPTS='-XX:MinHeapFreeRatio=75 -XX:MaxHeapFreeRatio=90 -XX:MaxNewSize=192m'` gives the second row. The JVM's usual inlining saved about 5% of the lanes' time there, and is not used because the compilers then work for longer.

`single` also had stalls of 40 to 300 ms in several steps, in which writes, the root and the lanes were all late. Their cause was not found: the run that sampled long turns lost 13 cores to its host.

**The files** stay at about twice the retention. Of a broker's 1,050 MB, 537 are retained, 100 to 280 are spare, and about 70 are small segments and the root's log. The rest, by subtraction, is under a second of the load that waits to be closed and trimmed.
None of that grows with the retention. No sign was seen that the last gigabyte matters: the best step at 700,000/s of one run had the largest files.

## Other loads

| Load | Result |
| --- | --- |
| Twice the peak for a minute: 1,800,000/s, after a peak of 849,000 | It carried 820,000/s, which is 97%, and nothing was lost or unknown. At 500,000/s just after the backlog had gone, the seconds' p99s were 56, 24, 18 and 17 ms |
| TLS everywhere, at 500,000/s | 6.6 / 14.6 ms on 6.5 cores. BoringSSL takes 0.7 cores and its copies 0.2, and the frames' checksums go |
| Twelve of Kafka's producers with their default sizes and linger, at their peak | 3.45 M/s of 100 bytes, 620,000/s of 1 KiB, 25,000/s of 32 KiB, and about 700/s of 1 MB. From 1 KiB on the disk took 2.0 to 2.5 GB/s, so it is near its limit. The servers took 12 to 15 cores, twice those of Weft's client |
| HTTP through one node, on 64 connections | 101 MB/s of 100 bytes, 209 of 1 KiB, 230 of 32 KB and 278 of 1 MB. One message a request gives 11,000/s |

HTTP is the worst gap. A node has one thread for it, which was 84 to 96% busy in every case. With batches, a tenth of that looked for bytes that are not ASCII, one at a time. It now takes eight, and was not timed again.
More threads would need the users' shares, named publishers and groups to be divided, and were not built. Clients can spread over nodes.

## The targets

[Later figures](final-figures-of-0.6.md) replace these, of 62dd17fe in two rounds. At 500,000/s it carried 408,000 and then had 4.9 / 11 ms on 5.5 cores, where 0.5 had 10.5 / 260 and 8.2 / 30 on 6.9.
At 700,000/s it carried 567,000 and then had 7.8 / 27, where 0.5 carried 558,000 and had 12 / 66. `single` had 18 / 64 and 8.2 / 37, against 9.1 / 38 and 8.4 / 32.
`own-connections` at 390,000/s had 22 / 52 and 13 / 33, against 35 / 1,416 and 31 / 469.
In the first round the disk carried only 1.8 to 2.0 GB/s for any of the three. Weft's step at 700,000/s then ended with 81,088 messages left over, 10 s after its minute.

| Target | What stands in the way | The measurement |
| --- | --- | --- |
| 700,000/s | The shared disk | It is 82% of the peak and more than fio carried. All the slowest batches lie beside slow writes |
| Cores | System calls | They are 2.0 of the lanes' 3.4 cores. Larger rounds save 0.4, and cost 0.7 ms |
| The median | Two syncs in a row | They take 2.9 ms with fio under the same load |
| `single` and `own-connections` | The tail, and not the rate | Medians are 8 to 13 ms on a quiet host. Pauses and slow writes lie beside most of the slowest, and some stalls are unexplained |

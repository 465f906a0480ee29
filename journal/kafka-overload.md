# How are Kafka's producers held back under overload?

By not being read, in a fair queue that stays two seconds ahead of the cluster, and by throttling.

## The problem

Kafka's clients ask for no credit. Release 0.3 already stopped reading them when its memory for requests was spent, so they did not collapse as Weft's own did. But its code had four faults:

- A connection that had just been answered took the freed memory ahead of those that waited, and requests of up to 64 KiB overtook larger ones without end. At 150% of the peak the worst served producer got 53% of its share.
- A waiting connection held its last read, of up to 256 KiB, outside the budget.
- A batch had 10 s, whatever its request allowed. A stall of 10 s could therefore put it in doubt.
- On a large node each loop admitted 64 MiB, which is many seconds of a thin link.

## The choice

`RequestQueue` admits by start-time fair queueing over bytes, and only as much as the loop has lately stored in two seconds. Reads go 4 KiB beyond the admitted request.
A client is throttled for as long as its request waited, but no longer than the present queue needs. Throttling by the wait alone would silence every client just after a stall, when the backlog should drain.

A request that times out is answered, and its batches stay in their queues. Taking them out would race with the search for a repeated batch, which holds the queue's head.
To the queues it is the same as a client that has timed out by itself.

## Measurements

`bench/overload --kafka` at its defaults, as in [performance.md](../docs/performance.md#overload-on-thin-links). One run each, with several clusters on a host that was short of processors.

| At 150% of the peak | Of the peak | Least share | Drain after a pause of all nodes |
| --- | --- | --- | --- |
| 0.3 | 90% | 53% | 93% |
| This design | 85% | 82% | 111% |
| With receive buffers fixed at 32 KiB | 97% | 79% | 87% |
| With three times the throttle | 95% | 74% | Not run |

**That missed the target of 90%.** No bytes are wasted: without a reader, 2.77 entered the nodes for each one acknowledged, against 2.73 at the peak. My guess was that uploads into the sockets'
buffers crowd out the copies on the thinnest link. One node had 127 MB unread in 769 sockets. Both variants limit that, but neither was kept. Small buffers would slow every distant producer.
The longer throttle did not hold up on a very busy machine with thinner links: 81% and 88%, against 70% and 96%, with lower least shares. Four more runs of this design on that machine, with and without a reader, gave 73% to 89%.

On a quiet host, with three clusters at a time, this design carried 84%, 84% and 90%, so the miss is no effect of a busy host. With [buffers narrowed](alternatives/narrow-receive-buffers.patch) only while a
connection's requests queue, it carried 85%, 89% and 97%. The three runs of each went side by side, one design after the other. Their time limit cut off the drain after a pause, which fixed buffers had lowered.
The ranges overlap, and a socket whose buffer was once set loses the kernel's tuning for good, so the patch was not kept. The next step is longer runs: the buffers fill only once, so their cost may fade.

## Fewer bytes on the links

That guess was wrong: 70 s of overload carried 79%, with 4.5 bytes entering the nodes for each one acknowledged, where two are needed. A listener sent two batches of three to another node's broker,
and every listener read all of a topic, though it serves a third. One run each, on a busy machine:

| Step | Peak, MB/s | Bytes in at the peak | At 150% | Least share |
| --- | --- | --- | --- | --- |
| Before | 23.6 | 3.87 | 79% in 70 s, and 84% to 90% in 20 s | 90% |
| A listener publishes through its own node's broker | 25.4 | 3.76 | 104% in 20 s, and the consumer fell behind retention | 90% |
| It reads only its own partitions | 33.4 | 2.53 | 104% in 20 s | 90% |

The replicas then still copied each batch for each listener, to look at its rows: in a profile, that was two thirds of what the listeners' own loops took. So the index now leaves such batches out, by their digests.

Where links are no limit, `bench/point --systems weft-kafka,kafka-48-synced --rates 0 --prime 8 --seconds 5` gave these peaks on 32 cores, in thousands a second. The aim of three times Kafka is missed.

| Step | Weft | Synced Kafka |
| --- | --- | --- |
| Before | 350, 446, 516 | 225, 275, 233 |
| Its own node's broker, on the same host | 328, 589, 535 | |
| All three, and the new store, on a host that was short of processors in two runs | 342, 566, 343 | 163, 251, 144 |

The consumers now keep up: their median wait fell from about 2 s to 0.6 to 0.9 s. The listeners' own loops take most of the time that is left, and the compilers were still busy in these short runs.

## A wrong guess

The first peak was measured with no rate. Such a run waits for its reader, and Kafka's one consumer was the limit, at 9 to 13 MB/s. So "150%" was no overload at all, and every release passed.

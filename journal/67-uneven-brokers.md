# Brokers of uneven speed

On separate machines, 48 brokers passed 25,200 messages a second each and collapsed at 30,200, with the median link 40% used
([66](66-separate-machines.md)). In the failed trial the clients sent 149 MB/s each where the load called for 114, so nearly a
third was sent twice, and brokers received from 55 to 162 MB/s. That looked like herding, not like a full link.

No machines could be had to study it, so **everything here is simulated**. `UnevenBrokersTest` gives 24 brokers links that differ
by a factor of two, and offers a share of what they could carry together. An even split fills the slowest at a share of 0.67.
The figures are from a version of that test that printed more, with the options behind switches, on 3b9fdb0.

## What went wrong

A publisher took its brokers strictly in turn until one was three times slower than usual. Then every client left that broker at
once, for up to 2 s, which overloaded its neighbours, which were left in turn. Once queues passed 150 ms, brokers counted as silent and
their batches were sent again, and writers moved and rewrote their backlogs. So it collapsed at 0.6, below what a blind even split carries.

## Options

Ack p99 in ms, without and with a shard's owner losing power. One seed, unless two are given.

| Option | 0.55 | 0.6 | 0.7 | 0.75 | 0.77 |
| --- | --- | --- | --- | --- | --- |
| As it was | 55, 224 | 2,210, 2,426 | 3,814, 4,830 | | |
| No resend while the batch's broker still gives outcomes | | 2,896, 2,855 | 3,814, 4,830 | | |
| A broker 1.5 times later than usual gives up its turn | | 56, 129 | 116, 850 | | |
| The same, with a publisher's brokers three apart, so that they share no replica | | 73, 189 | 997, 1,409 | | |
| The same, with stand-ins from all eight neighbours | | | 2,539, 2,436 | | 2,947, 3,248 |
| At 1.25 times, the turn goes to the least late | | | 208, 867 | | 3,651, 4,099 |
| The same, weighted by bytes on their way, and left out only at 30 times | | | 94, 136 | 239, 237 | 1,003, 1,278 |
| **Late means 2 ms over the usual, forgotten half as fast, left out at 8 times** | | | | 102, 157 and 124, 524 | |
| That, and writers leave a replica twice as slow as the others | | | | 99, 196 and 89, 275 | |

We had guessed that the resends were the cause. They are only what keeps a collapse going: forbidding them changed nothing.
Giving a publisher more brokers to choose from made things worse. We did not find out why.

## The choice

The row in bold (c5b71a3). The load that holds rose from 0.55 to about 0.75 of the links' capacity. It also explains part of the
long failovers on separate machines: close to the limit, the burst after a stall of 300 ms started the same collapse, and the longest
wait became 1,390 ms in the third row.

A slow broker still takes its two predecessors' copies, which are 40% of an even load. Moving those too
(`alternatives/leave-slower-replicas.patch`) held 0.8 on one seed of two. It is left out: each move rewrites a backlog, and
on real disks a replica is often twice as slow for a moment. A writer still leaves a replica that is eight times slower.

The cost is that a publisher compares up to three links for a batch, where it took the next. Beyond 0.75 the cluster still collapsed into resends
and did not merely queue. [100](100-queueing-near-capacity.md) has what cured that.

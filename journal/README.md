# Journal

One entry for each key decision: the problem, the options with their numbers, what went wrong, and the choice. Figures here
are of their day, and many were taken on a busy machine. The current ones are in [performance](../docs/performance.md) and
[scale](../docs/scale.md). Designs that lost are in [alternatives](alternatives), as patches that name their commit.

The first working version is the tag `first-working`, commit `8f1126a`.

## The design as a whole

- [What limits Embarcadero and the rest of the family](01-what-limits-the-family.md)
- [Why the sequencer has two levels](02-two-levels.md)
- [The epoch log and its readers](03-epoch-log.md)
- [The simulator](04-simulator.md)
- [Where the main job's time goes](05-main-job-speed.md)
- [Where the tail comes from, on disk](90-where-the-tail-comes-from.md)

## Consensus

- [The Raft library](10-raft-library.md)
- [The restart rule for voters](11-restart-rule.md)
- [Where an acknowledgement's time goes at the root](12-the-commit-path.md)
- [Acting on suspicion](13-shorter-stalls.md)
- [A new leader's cold code](91-a-new-leaders-cold-code.md)

## The root

- [Deciding that a node is dead](15-failure-detection.md)
- [Spreading the view](16-spreading-the-view.md)
- [Placing and moving shards](17-placing-shards.md)

## Segments

- [Segment files, and how bytes reach them](20-segment-files.md)
- [When a writer leaves a replica](21-leaving-a-replica.md)
- [The catalog](22-catalog.md)
- [One copy in memory, three on the disk](23-one-copy-in-memory.md)
- [A file for each segment, or one journal for each disk](24-one-journal-for-each-disk.md)
- [Repair beside appends, on a disk with slow syncs](121-repair-and-slow-syncs.md)

## Shards

- [Gaps and holds in a shard](25-gaps-and-holds.md)
- [A shard's tables](26-shard-tables.md)
- [Checkpoints and takeover](27-checkpoints.md)
- [Slices inside the epoch, or by reference](28-inline-or-stored-slices.md)
- [Where one shard breaks](29-where-one-shard-breaks.md)

## Publishing

- [Ring slots and parking](30-ring-and-parking.md)
- [Pushback](31-pushback.md)
- [Telling a dead broker from a busy cluster](32-resends.md)
- [The batch format, and when a batch is cut](33-batching.md)
- [The two seconds under a deaf leader](120-the-deaf-leader.md)

## Reading

- [Putting the order back together in the reader](35-assembling-reads.md)
- [Relays and filtered reads](36-relays.md)
- [Groups](37-groups.md)
- [How many stripes a reader pulls at once](38-feed-window.md)
- [Tail reads: index first, or bytes first](39-pushing-ahead.md)

## Transport, process and security

- [Moving bytes without copying them](40-transport.md)
- [The process and its launcher](41-process.md)
- [Security](42-security.md)
- [Bounding answers](43-large-answers.md)
- [Checking what the transport assumes about Netty](44-what-netty-really-does.md)

## The benchmark

- [Keeping the benchmark honest](45-an-honest-benchmark.md)

## Kafka clients

- [Idempotent Kafka producers across listeners](50-kafka-idempotence.md)
- [Serving partitions from one log](51-kafka-fetches.md)
- [Kafka's groups on named offsets](52-kafka-groups.md)
- [Forgetting a Kafka producer without trusting a clock](110-forgetting-without-a-clock.md)
- [Groups that skipped or stayed, and a search that guessed](111-groups-that-skipped-or-stayed.md)
- [A second look at forgetting and searching](125-a-second-look-at-forgetting-and-searching.md)
- [A Kafka commit that was undone](127-a-kafka-commit-that-was-undone.md)

## Faults

- [Faults on real processes](55-faults-on-real-processes.md)
- [Long runs](56-long-runs.md)

## Running it

- [Where metrics and the web page are served](60-watching.md)
- [Fuzzing behind the checksums](61-fuzzing.md)
- [A rolling restart on real processes](62-rolling-restart.md)

## Scale

- [A thousand simulated nodes](65-a-thousand-simulated-nodes.md)
- [What stopped Weft on separate machines](66-separate-machines.md)
- [Brokers of uneven speed](67-uneven-brokers.md)
- [A node on one core](68-one-core.md)
- [A thousand machines](69-a-thousand-machines.md)
- [Queueing near capacity](100-queueing-near-capacity.md)
- [The old code and the new on the same machines](101-old-and-new-on-the-same-machines.md)
- [Why all readers stalled together](102-why-all-readers-stalled.md)
- [Waking without history](103-waking-without-history.md)
- [A few full brokers among many](104-a-few-full-brokers.md)

## Speed beyond the main job

- [The cost of a batch](73-the-cost-of-a-batch.md)
- [What servers allocate](74-what-servers-allocate.md)
- [Outcomes in the publisher's row](75-outcomes-in-the-row.md)
- [Going wide](76-going-wide.md)
- [One table for a shard](77-one-table-for-a-shard.md)
- [One publisher's loop, and thousands of connections](78-one-publisher-and-own-connections.md)
- [Tiny batches again, and what holds a closed loop](79-tiny-batches-and-the-closed-loop.md)
- [Slices and epochs are encoded once](105-encoded-once.md)
- [Wake-ups and copies: little was left to remove](106-wake-ups-and-copies.md)

## Reading at scale

- [Who serves a stripe, and how many are under way](82-spreading-stripes.md)
- [Measuring the read side](83-measuring-reads.md)
- [Filtered readers of a log that needs hundreds of relays](95-filtered-readers-at-scale.md)
- [Many groups and tiny batches: pacing, windows and names](96-pacing-and-windows.md)

## Review

- [What a reading of the finished code found](81-review-of-the-finished-code.md)
- [Three ways in which the Kafka listener gave a wrong answer or lost records](85-kafka-retries-and-hasty-producers.md)
- [What a new user's awkward input found](86-a-new-users-trial.md)
- [Running the tests side by side](87-tests-side-by-side.md)
- [Looking for leaks after epochs left the heap](122-looking-for-leaks.md)
- [Caches that outgrew the node](126-caches-that-outgrew-the-node.md)

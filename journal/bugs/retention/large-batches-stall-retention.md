# Retention all but stopped if one batch took the leader a second to read

**Found by** an independent test of [the fix that begins trims with small steps](large-messages-stop-all-publishers-in-retention.md), which made it far worse. Release 0.2 does not have it.

**How it showed.** With a Kafka listener, batches of 15 MB and 100 Mbit/s to the leader, 400 of 90,000 messages were trimmed in 70 s, while the leader read 936 MB of a 90 MB log.

**Cause.** A step is counted in positions, and costs whole batches. It grows only if it took under a second, so it stayed at 8 positions and fetched the same batch again for each. Holes were read in the same steps,
and the backward reading within one step cut batches too.

**Fix.** All three ask the index where the batch ends that a cut would fall into, and cut there (`SummaryReader.cutBetweenBatches`). Any cut was safe before, so only time depends on it.
A step through a hole still ends at 16,384 positions if it began smaller, since its tracks must fit into one command. So the largest batch is fetched four times there.

**Test.** `LargeBatchesTest`, on a simulated cluster in which a batch takes 1.2 or 6 s. It replaces a test that drove only the size of steps.

**Cost.** A question to the node's own index server for each step. A scan still gives up if one batch takes 30 s.

**Tried and failed.** Letting steps grow while they take under one and a half times as long as the smallest. That mends the case above, but the log outgrew the bound of
`RetentionPaceTest.largerMessagesDoNotFillTheRoomThatSmallOnesLeave`, and batches that take over 5 s stayed stuck.

A test over the simulator's thin links. They carry one whole frame at a time, so a batch of 1.3 s holds up the leader's heartbeats for as long. Each leader is deposed before it has a batch, with or without this fix.
The test delays the batches instead.

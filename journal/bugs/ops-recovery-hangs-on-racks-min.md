# With `racks.min=2` and one rack left, a recovery hangs and blames the brokers' room

**Open.** Found by an independent test of operators' procedures.

**How it shows.** `weft admin recover --accept-data-loss` said that it needs f+1 brokers with room, which it had, and had not ended after 60 s. It ended within seconds of `weft admin settings racks.min=1`.

**To stage it.** With f = 1, `racks.min=2` and a kept topic, lose the second rack and one more broker's disk. The plan must put lost batches back from the topic's files, so those must survive. They did in three of seven runs.

**Cause, from reading the code.** `SubstituteWriter` writes segments of batches, and `Peers` asks two racks of every such writer. `Recovery.Job.answer` has one text for any wait.

**Fix to try.** Let the recovery store on one rack, as its epochs and checkpoints do, and make each wait name its real cause.

**Test.** `RecoveryInOneRackTest.itEnds`, which is expected to fail. Beside it, `itEndsOnceTheSettingIsLowered` passes.

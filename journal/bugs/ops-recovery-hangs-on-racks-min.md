# With `racks.min=2` and one rack left, a recovery hangs and blames the brokers' room

**Fixed.** Found by an independent test of operators' procedures.

**How it shows.** `weft admin recover --accept-data-loss` said that it needs f+1 brokers with room, which it had, and had not ended after 60 s. It ended within seconds of `weft admin settings racks.min=1`.

**To stage it.** With f = 1, `racks.min=2` and a kept topic, lose the second rack and one more broker's disk. The plan must put lost batches back from the topic's files, so those must survive. They did in three of seven runs.

**Cause, from reading the code.** `SubstituteWriter` writes segments of batches, and `Peers` asks two racks of every such writer. `Recovery.Job.answer` has one text for any wait.

**Fix.** `racks.min` holds back acknowledgements, and a recovery only stores again what was acknowledged. So its writer no longer insists on two racks, and repair spreads the copies later. If brokers or machines are lacking, the wait says which.

**Test.** `RecoveryInOneRackTest.itEnds`, which also checks that publishers still wait.

**Cost.** None. The topic's files, from which the batches come, lay in one rack already.

# Two checks with other people's Kafka clients each failed once

**Found by** runs of `weft-kafka/interop/run`.

**How it showed.** `history` timed out "waiting for the consumer to go on". In `quiet`, on a loaded machine, Java's consumer got neither c2 nor c3 after its restart,
and kcat and kafkajs got both. Neither run kept the logs of its clients or nodes.

**Cause.** Neither is proven. `history` freezes its consumers. When the script ran in the background and the shell that had started it ended meanwhile,
they died of SIGHUP, and the script went on waiting for them. That gives the same message. It happened to all 50 consumers of one run, and again in a
trial with no cluster, where a kcat in a session of its own lived. Whether the failed run was started in that way is not known.

`quiet` keeps messages for 40 s, and that holds for c2 and c3 too. Freezing Java's consumer for 48 s at its restart gives the very same message, and then the
listener is right. But on starved nodes that consumer had c2 after about 10 s, so load alone has not been shown to be enough. A listener that stalls or wrongly resets it is not ruled out.

**Fix.** The consumers of `history` have sessions of their own, and the check says at once if the one that it waits for has ended. They also append to their file of errors,
where the script's rewinding could make one overwrite the other's line.

**Not reproduced.** The failure of `quiet`. Its demands and its limits are unchanged. It now tells the lag before the restart, the age and position of c2, and the log's start.
A start at or below that position means that kept records were skipped. A higher one means that c2 may have expired, and the question is why the consumer was late.

**Since 0.4.** `quiet` raises retention once that has passed the commits, so c2 cannot expire, and a failure can only be Weft's. A failed run keeps the logs of its nodes and clients.
It passed seven times of seven on a machine whose load was over three times its cores. The fetch that it ran against has been [replaced](../../dense-offsets.md), so the one failure stays unexplained.

**Test.** With nodes starved of CPU, seven Java consumers in three runs of `quiet` skipped nothing. `history` passed in each run that was not disturbed, and 50 consumers at once followed a restore.

**Cost.** None.

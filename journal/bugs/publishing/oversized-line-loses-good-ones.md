# A message that broke a limit was never refused on a thin link, and those behind it were lost

**Found by** an independent test of the core. Release 0.2 does not have it.

**How it showed.** With `batch.max.bytes=1MiB` and 20 Mbit/s, a line of 4 MB was uploaded about 20 times in 30 s. It and the 20 short lines behind it failed with the delivery timeout. So did a line for one topic more than `topics.max`.

**Cause.** A broker refuses only for a second after [the root has confirmed the limit](cut-off-broker-refuses-by-old-size-limit.md). Otherwise it asked the root and sent the batch back at once. The next copy took over a second to arrive, or went to another broker.

**Fix.** The broker keeps the batch's answer back until the root has answered or failed to, and refuses it then (`AwaitingRoot`). So no second copy is needed.

**Test.** Both cases of `RefusalTest.aSlowUploadIsRefusedAtItsFirstCopyAndCostsOnlyItself` failed before.

**Cost.** Up to 1,024 small records for each lane. A broker that is cut off from the root sends such a batch back after a few seconds, and not at once.

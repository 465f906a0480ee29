# On full disks, the repeat of a stored POST is told that it is lost

**Open.** Found by an independent record of clients under faults, and shown twice on real processes. Release 0.6 has it too.

**How it shows.** A named publisher's batch, or a condition with an `Idempotency-Key`, is stored, and its answer is lost. The disks fill. The repeat gets 507, where the manual promises the first position. A plain batch with a key gets that.

**Cause.** Both find a repeat only by storing it again and asking the shard, and a broker refuses it before that. `RelaySender` and `KeyedSender` count only this request's copies as in doubt. Any lasting refusal of a broker does the same, such as a lowered `batch.max.bytes`.

**Fix to try.** After a broker's refusal, ask the name's shard whether the sequence is used, or search the log for the condition's number, before answering.

**Test.** `NamedPublishersTest.aRepeatGetsItsPositionOnFullDisksToo`, which is expected to fail. There the repeat gets 504 each time, which is not wrong, but is no position either.

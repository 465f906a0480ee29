# After a takeover, conditions with old positions wait for seconds

**Found by** an independent test under load. **Open in part.**

**How it showed.** With 200,000 to 330,000 messages in the topic and 3,000 calls a second, such calls waited for 3 to 20 s after each takeover, and some timed out.

**Cause.** Replicas took the new owner's `KeyLoader` for a reader that catches up, and paced it by their background budget, whose floor is 384 KiB a second.

**Fix.** Its fetches are marked as unpaced, as a repair's are. No format changes. [The figures](../../conditions.md#loading-outside-the-budget).

**Test.** `ConditionsTest.aNewOwnerIsNotPacedWhileCallsWaitForItsKeys`.

**Cost.** Loading now competes with appends, with one range at a time for each node. What that does to other publishers' latency was not measured.

**What remains.** One of two comparisons on real nodes showed no gain, for a reason that was not traced. Calls still wait until their shard has read the topic, which takes seconds at this size and grows with it. What is read from the archive, such as a compacted topic's files, is still paced.

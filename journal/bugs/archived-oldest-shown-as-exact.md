# A group was shown to wait at exactly a message of another topic

Found by the product simulation, before any release had this.

**How it showed.** A group of one topic stood at 0, and was shown to wait at position 0, where the log had another topic's message.

**Cause.** In the archive, the index may name a position before a topic's first message. The answer was called exact if that position's time was, and the epochs that have the time outlast a trim for a while.

**Fix.** A position below the start that the index names is never exact.

**Test.** `GroupOperator.look` in the product simulation. It failed on seed 0, and seeds shift. No test aims at this window.

**Cost.** None.

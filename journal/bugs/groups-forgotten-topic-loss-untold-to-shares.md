# Shares of all topics were not told of trimmed messages of a forgotten topic

**Fixed.** Found by an independent test of readers and groups.

**How it showed.** Two members that named no topics passed 100 trimmed messages in silence.

**Cause.** A share's loss was counted only in the topics that the table had.

**Fix.** One more bookmark stands for all forgotten topics.

**Test.** `AcceptedLossesTest.soItIsForSharesOfAllTopics`.

**Cost.** Once the root has forgotten a topic, every trim that passes such a share is reported.

# A reader that began before its topic was compacted got a hidden tombstone

**Fixed.** [The simulation of all features](../product-simulation.md) found it with seed 7130 on 0fde80d2.

**How it showed.** A group began just after `DeleteRecords` on one partition of a plain topic. It rested below that floor while `compact` was switched on, and then got a tombstone that the floor hid.
That it began 1 ms after the floor had nothing to do with it. In the topic's files it was told of a loss instead, though all of that was hidden before it began.

**Cause.** Only a compacted topic's uneven floors gave a reader the [mark that sets its border](../one-history.md#the-readers-side). Without it the group passed for one of release 0.5, which gets every hidden tombstone.

**Fix.** Uneven floors give that mark in any topic, and it sets a border while the topic is compacted. A running reader that sees compaction begin fetches again from its position.
Merely withholding the tombstone also passed the seed's rule. But the reader would then have got the key's older value from the log, and kept it.

**Test.** `LateCompactionTest`.

**Cost.** One more mark for a topic with uneven floors. Such a reader waits for the first cleaning, as a new one does.

# A group that turned from a compacted topic's files to the log missed tombstones untold

**Fixed.** Found by an independent test of the archive.

**How it showed.** It added a plain topic, got ten deleted keys' values from the log, and after a trim never got their tombstones.

**Cause.** The group's mark that it had read only files was stored once, and never lowered.

**Fix.** Reading the log lowers that mark, and the next commit carries the [marks](../accepted-losses.md).

**Since replaced.** Now [a key has one history](../one-history.md). Such a group gets no deleted value: `DroppedTombstonesTest.aGroupThatAddsAPlainTopicGetsNoValueWhoseTombstoneItPassesOver`.

**Cost.** It holds from format 5 on, and not for members of release 0.4.

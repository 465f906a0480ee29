# The key-value recipe found nothing for a key that had always had a value

**Fixed.** Found by an independent test of readers and groups.

**How it showed.** A replica paused while it caught up. Every key was put again and compacted, and its `get` gave nothing.

**Cause.** Compaction replaced messages below the reader's end with ones beyond it, and nothing told the reader.

**Fix.** Each answer of the archive says how far its files were compacted. `untilEnd()` moves its end there, and `hasCaughtUp`, which the recipe uses, waits for it. An explicit `until` stays, since moving or failing it would break readers of a range.

**Test.** `CompactedEndTest`.

**Cost.** An HTTP read [still stops at its `Weft-End`](fixes-http-pages-overlap-after-compaction.md). A loop that compares `position()` must change to `hasCaughtUp` to gain from this.

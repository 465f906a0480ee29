# An HTTP read of a compacted topic ran past its `Weft-End`, so the next page repeated messages

**Fixed.** Found by an independent test of other fixes. No release has it.

**How it showed.** While a client read a large page slowly, new keys were published and compacted. `Weft-End` was 2,502, the page went to 4,504, and 2,001 messages came twice.

**Cause.** [A read up to the present follows compaction](groups-key-value-recipe-loses-overwritten-key.md), and its end moved after the header had left.

**Fix.** The header moves with the end until it has left. After that the answer stops where it said.

**Test.** `CompactedPagesTest`.

**Cost.** As in 0.4, one page alone can lack a key that was replaced while it was read. The next page has it, and so has a read with `count`.

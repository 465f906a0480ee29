# A finished read of a compacted topic had 400 of 600 keys in Python and Node.js

**Fixed.** Found by an independent test of those clients.

**Cause.** A read over HTTP with no `count` is [one page](fixes-http-pages-overlap-after-compaction.md), which stops at its `Weft-End` even if compaction has replaced a message by a later one. Both clients took that page for the whole.

**Fix.** They give a count that is never reached, so the node reads as Java's `untilEnd()` does. That also works with nodes of 0.6. The manual of HTTP says how a page differs.

**Test.** In both clients' tests: a read to the end asks for more than a page.

**Cost.** None.

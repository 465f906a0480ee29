# A client of HTTP could not tell that the cluster had been restored

**Fixed.** Found by an independent test of the operator's tools.

**How it showed.** A client kept a position across a restore. It skipped a message, and its stale condition won.

**Cause.** No answer named the history, and no request could require one.

**Fix.** Answers have `Weft-History`, and requests take `history`. A client that sends a bare position is still not told, as in Java: the number alone does not say which history it is from.

**Test.** `GoingOnTest.aRequestCanRequireTheHistoryOfItsPosition`.

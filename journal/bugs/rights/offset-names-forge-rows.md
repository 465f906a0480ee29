# A user's offset names forged rows in an admin's terminal

**Found by** an independent test of rights and limits.

**How it showed.** A name with a line break and an escape sequence made `weft groups list` show a group that did not exist, and hid the rows after it.

**Cause.** Tables printed their cells as they were.

**Fix.** `Output.printable` escapes control characters, line separators and the marks that turn text around. Every table, error and JSON answer goes through it.
Names stay as they were stored.

**Test.** `OutputTest`.

**Cost.** None.

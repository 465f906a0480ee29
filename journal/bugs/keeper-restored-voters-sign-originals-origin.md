# After a restore, a healthy voter could be shut out for good, so that one failure stopped the log

**Fixed.** Found by an independent test of the operator's tools. [The check of seats' holders](../seat-holders.md) caused it, so no release has it.

**How it showed.** In 7 of 20 restores on a busy machine, a voter signed its letters with the original cluster's origin. Voters of the two origins refused each other. If all three had the old one, the first that restarted never got back.

**Cause.** A voter keeps the first origin that it learns, and looks every 2 s. A restored log's snapshot has the original's, and the entry that replaces it is applied only after an election.

**Fix.** The applied state gives no origin until that entry has been applied. Every other use of an origin replays the log, or reads a view that a leader has served.

**Cost.** None.

**Test.** `RestoredVotersTest`.

# Promoting a detached standby, or both sides of a switch, gave positions twice

**Fixed.** Found by reading the limits in the manual of release 0.6.

**How it showed.** With a small window, a standby that had not heard of its detachment went on at positions that its primary had given out. Both sides of a broken switch went on at one position.

**Cause.** The hole ended at the ceiling, which binds only a primary that is still in the pair. Nothing asked the other cluster, and one that went on ordering answered `Supersede` with success.

**Fix.** A promotion first asks every address of the other cluster, and is refused if that has detached it or been promoted. Without an answer it goes on at least 2^40 above its end, and the side that has just handed over 2^44.
A cluster that has left the pair refuses `Supersede`, and the promoted one shows that the log has parted.

**Test.** `GuardedTakeoverTest`.

**Cost.** A promotion takes up to two seconds longer. A small window no longer makes a small hole. A detached primary that gives out 2^40 more positions still meets the promoted one.

# `follow.window` stopped bounding the loss after two switches, or when it was lowered

**Fixed.** Found by an independent test of release 0.6, with real processes.

**How it showed.** With a window of 1,000, a primary that was cut off acknowledged 20,000 messages, which a promotion lost.

**Cause.** One number, the ceiling, both kept positions apart and bounded the loss. For the first it must never fall. The window also came from the file of whichever node led.

**Fix.** Only the standby's ceiling must never fall. Each question now says how far the window reaches, and the primary's ceiling goes no higher. A hand-over sets it by the window of the cluster that will follow, so the bound holds before the first question.
Each node reports its file's window into the view, and the smallest counts. [The journal](../standby-in-0.7.md) has the alternatives.

**Test.** `BoundedLossTest.thePrimaryStopsAtTheWindow`, and `spec/standby.pml`.

**Cost.** Format 7. A late question can lower the ceiling for one round.

# After a seek to a time, a member was not told what keys that it gained had lost

**Fixed.** Found by an independent test of readers and groups.

**How it showed.** One member sought to the present, and then took over slots in which 50 messages had expired.

**Cause.** The seek accepted losses for the whole reader.

**Fix.** Each slot has its own [marks](../accepted-losses.md), and a gained one takes its group's.

**Test.** `AcceptedLossesTest.aSeekAcceptsNothingForKeysThatAreGainedLater`.

**Cost.** A member describes its group whenever it gains slots.

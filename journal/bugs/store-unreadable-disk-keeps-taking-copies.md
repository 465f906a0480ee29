# A disk that took writes but failed every read was never named, and kept getting copies

**Fixed.** An independent test of disk faults suspected it. In the simulator such a disk got a copy of two thirds of the new messages.

**Cause.** The disk's test only wrote. And a broker's only disk took appends even after it had failed its tests.

**Fix.** After an error the test reads its file back from the medium, until that works. A failed disk takes no new copy.

**Tests.** `HalfWorkingDiskTest`.

**Cost.** With only f+1 brokers, such a disk stops the log. It shows only once a reader or the scrub meets an error.

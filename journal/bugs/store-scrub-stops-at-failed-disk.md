# One failed disk stopped the scrub of a broker's other disks

**Fixed.** An independent test of disk faults suspected it from the code, and the simulator showed it.

**How it showed.** With the last copies of some segments on a failed disk, the broker finished no further round.

**Cause.** A check that failed was tried again for as long as its copy was there.

**Fix.** A check ends once its copy's disk counts as failed.

**Tests.** `SeveralDisksTest`.

**Cost.** None.

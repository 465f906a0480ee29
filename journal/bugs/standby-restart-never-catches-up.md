# A standby that was killed whole did not catch up under load

**Fixed.** Found with `bench/standby` before release 0.6. The simulations missed it, since their segments have 64 KiB.

**Cause.** After a restart a broker makes its open copies again, as in a repair. Three things added up.

- A broker refuses a second copy beside a large one. That failed the round, so no cut was loaded, and the next round had more to copy.
- A copy was fetched from its first byte, across the long link, though nearly all of it was on the disk. That happened again when the primary closed the segment.
- Replicas that had restarted counted for nothing in placement, so a segment could go to the broker that had none of it.

**Fix.** `SegmentCopier` gives each broker such orders in turn, and prefers the former holders. `Repairer` takes the intact records of the old copy, and fetches only the rest.

**Test.** `CatchingUpTest`. The figures are in [the standby's page](../standby.md#real-processes).

# Readers never leave a relay whose link is full, and fall out of retention

**Open.** Found by an independent test of readers on shaped links.

**How it shows.** About half the readers lost half a second each second, until they got `TrimmedException`. This stages [what was seen at full size](readers-stay-behind-on-uneven-relays.md).

**To stage it.** Let six relays serve 24 readers of a log of 1 MB/s. Give three relays links of 2 MB/s and three 16 MB/s, which queue packets and drop none.

**Cause.** `FeedSubscriber` leaves for losing ground only if no frame was ever still arriving at a tick, and follows advice only after three calm seconds. A full link allows neither. `SlowRelays` condemns only a relay that is slow alone, so three excuse each other.

**Fix to try.** Move whoever loses ground to a server with measured room. Removing the first two conditions was not enough: a reader passes over one relay a minute, and `InterestTable.spread` ignores delays.

**Test.** None yet.

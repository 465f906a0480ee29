# Readers never leave a relay whose link is full, and fall out of retention

**Fixed.** Found by an independent test of readers on shaped links.

**How it shows.** About half the readers lost half a second each second, until they got `TrimmedException`. This stages [what was seen at full size](readers-stay-behind-on-uneven-relays.md).

**To stage it.** Let six relays serve 24 readers of a log of 1 MB/s. Give three relays links of 2 MB/s and three 16 MB/s, which queue packets and drop none.

**Cause.** `FeedSubscriber` leaves for losing ground only if no frame was ever still arriving at a tick, and follows advice only after three calm seconds. A full link allows neither. `SlowRelays` condemns only a relay that is slow alone, so three excuse each other.

**Fix.** [Whoever loses ground moves to a server that has room](../losing-ground.md). The gates on calm ticks and the minute's pass-over are gone. That also frees readers that had fled to a broker.

**Test.** `UnevenLinksTest`. As real processes, no reader was behind after 10 s.

**Cost.** That page has it.

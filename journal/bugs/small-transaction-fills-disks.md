# A small open transaction filled the disks and was not aborted

**How it showed.** A disk of 500 MB, `retention.bytes=100MB`, and one transaction that added a byte for each MB of other messages. At 469 MB every publish was refused, and that lasted.

**Cause.** `retention.bytes` does not count pinned segments, so with all of them pinned the log's start never rose. The guard counted only pinned segments below the start, and saw none.
It also acted only when a broker reported its room, which a full disk stops doing. So if one abort freed nothing, no second followed.

**Fix.** `Pins.bytesKeptOn` also counts a broker's other pinned bytes, as far as they would put it over its limit. `PinWatch` keeps each report until it is harmless, and judges it again when its pause after an abort ends.

| Option | Why not |
| --- | --- |
| Count pinned segments for `retention.bytes` | Staged bytes would trim acknowledged messages early. Not built |
| Count every pinned byte in the guard | It would abort for bytes that retention keeps anyway, and free nothing. Not built |

**In 0.7.** The guard ignored less than an eighth of a broker's disks, so with a `retention.bytes` above seven eighths of them a transaction could keep them full until it ended. Now it also aborts when a broker is full,
its retention would keep it below its disks, and what is pinned is enough to let publishers back. `DeadBytesTest.oneThatKeepsDisksFullUnderAHighLimitIsAborted` shows it.

**Tests.** The three of `PinnedSegmentsTest` with `InEverySegment` in their names.

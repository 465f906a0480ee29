# A copy that was too short gave repair none of its last records, so the log stopped for good

**Fixed.** An independent test of disk faults found it.

**How it showed.** One copy lacked its last 500 bytes, and the other had a flipped byte 45,000 bytes before its end. Every repair failed with "no replica has sent good bytes".

**Cause.** Repair asked for at least 64 KiB, and a replica sends nothing of a range that it cannot read whole.

**Fix.** `Fetcher.fetchSome` asks for an eighth as much after each round in which no replica answered, down to one record. That also gets up to a bad block, and works with replicas of older releases, which short answers would not.

**Tests.** `PartlyReadCopiesTest`.

**Cost.** A few more round trips near the damage.

# Over a link with a round trip of a second or more, Java's Kafka admin client cannot make some deletions

**Open.** It is what [the fix for distant clients](fourth-distant-java-admin-never-deletes.md) left. Release 0.4 does not have it.

**Cause.** On such a link each request ends a second's silence, also a repeat on a new connection. So [the rule for held calls](../kafka-late-changes.md) always refuses the deletion of one of Weft's own groups.
By the code, the same goes for the offsets of a group that commits every second, and for a deletion of records up to the offset -1. No data is lost.

| Option, on paper | Why not |
| --- | --- |
| Spare new connections | A tool's first call can be held too, and would erase later commits |
| Remember each refused request, and pass its repeat | Not tried. A repeat can be held too, so its silence must be compared with the first one's |

**What to do.** Run the tool nearer to the cluster, or use Weft's tools.

**Test.** `KafkaTimelyChangesTest.evenIfARoundTripTakesMoreThanASecond` is expected to fail.

# A purge of all partitions by librdkafka's admin client was refused for its own parts

**Fixed.** An independent test of [the guard against held admin calls](../kafka-late-changes.md) found it. No release had it.

**How it showed.** With one client and no fault, about half of the calls of `delete_records` failed with `NOT_CONTROLLER` if some partition was empty.

**Cause.** The client splits the call among the partitions' leaders. A part that finds nothing to delete still raises the topic's version. Another listener took that for a deletion of the records in its own part.

**Fix.** `RecentChanges` marks what it only guesses from a version, and `Conflicts` holds guesses against Java's client alone, which repeats its call.

**Test.** `KafkaTimelyChangesTest.thePartsOfOnePurgeDoNotRefuseEachOther`.

**Cost.** A held purge is made if its repeat found nothing to delete: see [what is unguarded](kafka-held-change-on-open-connection.md).

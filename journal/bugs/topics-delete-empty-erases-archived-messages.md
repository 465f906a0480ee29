# After a forced trim, `weft topics delete --empty` erases topics that keep messages in the archive

**Fixed.** An independent test of topics found it.

A topic had 100 archived messages, and a forced trim passed only other topics' messages. `--empty` then deleted it with its files.

**Cause.** The client compared the counts at the topic's start and end, and the root took its word. That start lies after the last possible loss, so the files before it were not counted.

**Fix.** The root checks every deletion itself. It goes by where the topic's messages end and by whether it has files, and by no count below a loss. See [the design](../settled-deletions.md).

**Test.** `EmptyTopicDeletionTest.aForcedTrimDoesNotMakeAnArchivedTopicEmpty`.

**Cost.** A deletion as empty is answered only once it is settled. During an upgrade from 0.4, that of a kept topic fails as unavailable.

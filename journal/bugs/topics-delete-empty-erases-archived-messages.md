# After a forced trim, `weft topics delete --empty` erases topics that keep messages in the archive

**Open.** An independent test of topics found it.

A topic had 100 archived messages, and a forced trim passed only other topics' messages. `--empty` then deleted it with its files.

**Cause.** The client compared the counts at the topic's start and end, and the root took its word. That start lies after the last possible loss, so the files before it were not counted.

**Test.** `EmptyTopicDeletionTest.aForcedTrimDoesNotMakeAnArchivedTopicEmpty`.

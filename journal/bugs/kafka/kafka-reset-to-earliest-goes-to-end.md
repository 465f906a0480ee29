# kafkajs's reset to the earliest offset sent a group to the end of the topic

**Found by** an independent test of the Kafka listener.

**How it showed.** A group at offset 30 of 100 was reset with `resetOffsets({earliest: true})`, and then
`fetchOffsets({resolveOffsets: true})`. The commit of -2 was acknowledged and read back as -1, which kafkajs takes for "latest".
The group's consumer got none of the 100 records, and no error.

**Cause.** The listener passed the number on as a named offset, and to a Weft group any negative offset means "remove it". The
commit's metadata was lost in the same way.

**Fix.** `Committed` stores a negative commit as offset 0, with the client's number at the start of the note, and turns it back
for `OffsetFetch`. Metadata that looks like such a mark gets a mark of its own. -1 without metadata still removes the entry, since
it reads back the same. Letting Weft's groups keep negative offsets would have changed the outcome of stored records, and could
not have worked until an upgrade was finished.

**Test.** `KafkaCommitsTest.aCommitReadsBackFromEveryListener`.

**Cost** (reasoned). No new record or request. Weft's own tools show such a commit as 0, with the mark in its note. So does a
listener of an older release during an upgrade, so its consumers may read again, and skip nothing.

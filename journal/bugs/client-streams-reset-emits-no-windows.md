# After a reset, Streams emitted none of its windows

**Fixed.** Found by an independent test of clients and connectors.

**How it showed.** An application that emits each window when it closes was reset with Kafka's tool. It read its input again, and emitted 0 of 100 windows, with no error.

**Cause.** The tool deletes the repartition topic, and Kafka drops its commits with it. Weft keeps them, so that a group is told what it lost. It kept their metadata too, where Streams stores its stream time and its last emitted window.

**Fix.** A topic that takes a deleted one's name stamps its commits' metadata with its creation, and only metadata with that stamp is given out. The offset stays.

| Option | Why not |
| --- | --- |
| Delete the commits with the topic | It would have to reach every group, and a group would no longer be told of its loss |
| Stamp all metadata | Commits of 0.6 could not be told apart, and every note would grow |
| Take any commit with no stamp for the deleted topic's | A topic that was created again under 0.6 would lose live metadata. So the root notes the log's end at format 7, and only later topics count |
| Stamp with the topic's `born` | That changes when a late message brings a deleted topic back as it was |

**Test.** `DeletedTopicsCommitsTest.aLaterTopicOfTheNameGetsTheOffsetWithoutItsMetadata`.

**Cost.** About 20 bytes for such a commit. It needs format 7, so reset an application again if 0.6 ran it after its last reset. Two later topics of a name share a stamp if nothing at all was published between their creations, so that the first had no record.

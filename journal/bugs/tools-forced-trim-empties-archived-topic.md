# With an object store, a forced trim deleted a kept topic's messages that the archive had long had

**Fixed.** An independent test of the operator's tools found it. A topic with `retention.time=unlimited` had 1,000 messages, and status had said "Archived up to 1000" for 20 s. After `weft admin trim 1000 --force` it had none.

**Cause.** Such a topic gets files of its own only just before the log's start moves. Until then its messages are in the whole log's files. A forced trim moved that start at once, which freed those files.

**Fix.** It forces only the brokers' disks. What no file had is a *gap* (`ForcedGaps`), and a topic loses only its messages in there. The log's start follows once every topic has been copied up to the gap. Until then a read of the whole log's files waits at the gap, and so does a search for a Kafka offset. Afterwards both are told.

| Option | Why not |
| --- | --- |
| Wait for the copies only while they get on | The usual reason to force a trim is that the store is away, and then all would still be lost |
| Copy retained topics within seconds | It stores them twice, also if they expire before the log does |
| Move the log's start at once, and let topics' copies end below it | Recoveries, deletions, lookups and mixed readers all rely on a copy ending at or above that start |
| Treat the gap as a recovery's hole | Readers pass those untold |

**A wrong guess.** At first a search waited only while its own topic was below the gap. The simulation of all features then had a Kafka consumer pass a loss untold: its topic had crossed the gap, and another still held the log's start.

**Test.** `ForcedTrimOfKeptTopicsTest`.

**Cost.** It needs format 7. While the store is away, the command takes about 15 s, and returns once the disks are free. Readers below the new start are told later, when the copies are done. If the store has lost those files for good, `weft admin recover` or the topics' deletion ends the wait.

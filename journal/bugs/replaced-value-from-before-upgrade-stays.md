# If a floor hid a key's newer value before format 6, an older value in another partition stays

**Fixed wherever the log still has the hidden message. Otherwise readers are told, unless release 0.6 has done that cleaning.** Found by an independent test on real processes.

**How it showed.** In two rolling upgrades from 0.5, new readers afterwards got the older value of 13 and of 6 keys, untold. In one of 53 reads, a client of 0.5 also got replaced values from upgraded nodes, although it named only the compacted topic.

## The older value stayed

**Cause.** Release 0.5's cleaning drops a hidden value from the topic's files, and leaves the older one in another partition. The first cleaning of format 6 looked only at those files, so it had nothing by which to flag the older one. Disks that 0.5 wrote confirm this.
The same happened with no upgrade, to a topic that had its own retention before `compact` was set. There a deleted key came back too.

**Fix.** The log keeps hidden messages until it is trimmed. So where floors reach further than a topic is clean, its cleaning first reads that range of the log, from the brokers or the bucket, and counts the hidden messages' keys. Readers wait for that cleaning already.
Those keys take at most half of the memory for keys. If they need more, the topic counts as clean only that far, and the next cleaning goes on from there.

**Cost.** One read of the topic's part of the log between its lowest and highest floors. While that part cannot be read, the cleaning and its readers wait.
Until the cluster has format 6 nothing can be flagged, so readers get the older value as they did from 0.5.

## What cannot be known

Take two runs. Both write `split` in partition 0, and then one message of the same size and slot in partition 1. Its key is `split` in the first run, and `other` in the second. A floor hides it, the files drop it, and the log is trimmed past it.

Of a dropped message the files keep the partition, the slot, the position and the counts, but nothing of the key. With 0.5 itself, the topic's file was the same in both runs, byte for byte. The test compares the whole bucket.
A reader should not get `split` in the first run, and must get it in the second, where it is a live key. No code can give two answers from the same bytes.

| Option | Why not |
| --- | --- |
| Flag each value that a dropped message of its slot follows in another partition | It loses live keys, as in the second run |
| Give readers of such values a `TrimmedException` | The second run is the usual one, since most producers keep a key in one partition. After the upgrade, every new reader of nearly every compacted topic with `retention.bytes` would be stopped, until the last such key is written again. And a reader that is told can do nothing, since reading again gives the same |
| Tell readers only if some key is seen in two partitions | The dropped messages may have been the only such ones |

So the value stays, and release 0.6 only logged a warning. That was wrong: a notice that may be false is better than a silent answer that may be.
From format 7 on the cleaning stores how far it could not see, and [readers are told](../stale-values.md). Release 0.6 stored nothing of that, so the topics that it has cleaned stay as they are.

## A client of 0.5 got replaced values

**Cause.** Such a client cannot sift the log by the topic's files. The server sent it to the log whenever the files could not answer: while they awaited a cleaning, as in the first seconds of format 6, and when a read of one failed, as when a cleaning has just replaced it.
There it got the older value, and passed over the hidden one. It also began in the log if the files had yet to reach the floor. The tests show each way, but which of them that one read took is not known.

**Fix.** If all its topics are compacted, such a client gets only clean files below an uneven floor that it passes over, and waits for them as newer clients do.

**Tests.** `DroppedSuccessorsTest`, whose `onceTheLogIsTrimmedNothingSaysWhichKeyWasHidden` has the two runs and whose `aNewReaderIsToldThen` has the notice, and `OldReadersUnderFloorsTest`.

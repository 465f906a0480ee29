# Putting lost messages back into the log

## The problem

The log has lost a batch in its middle, and a topic's file has the messages. A recovery [gave them up](bugs/recovery-gives-up-what-a-file-still-has.md), because [readers had disagreed](bugs/backup-given-up-message-comes-back.md) when the file stayed.
The options below were weighed by reading the code. Only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Serve that range from the file | Readers, groups, Kafka's listeners and the topic index would each need a detour. Readers of the whole log would still miss it |
| Write the lost segment again | A file lacks the batch's other topics, what compaction has dropped, and the compression. So offsets and lengths would differ |
| Rewrite the slices | Shards replay them entry by entry, and the newest are in the root's state and in every index server's memory |
| Publish the messages again | They would follow later ones, and an old value would replace a newer one |
| Save them in a file for the operator | It keeps the bytes, but the topic has still lost them |
| **Store new batches, and lay them over the holes** | Chosen. All readers get their entries from one place in the index server, which already makes the holes |

## How it works

A *substitute* is a run of one old batch's messages of one topic. It has their bodies, publisher and sequence numbers, and a new digest. Tables list the substitutes, and a fact of the view lists the tables.
Both lie in segments of batches, so repairs, trims and backups need nothing new. Without that fact, an index server does what it did before.

The plan first decides where the brokers' disks begin, since that costs nothing. It looks in the files for the lost positions above that, and treats only the rest as lost.
So a name whose messages are all found keeps its count. If nothing is left to give up, no file is cut.

Segments close before a long recovery ends. So the root refers to the records section by section, before the recovery's command. If that never comes, they are bytes that the next trim past them frees.

A later recovery reads the tables, and counts a lost substitute like any lost batch. A lost table costs all holes in its range. It writes all tables anew, so they never overlap.

## Limits

The epochs of a lost block are shown as one, and an index server needs all tables of an epoch at once. Its cache is sure to hold 64 records, and a table lists 8,192 batches. That bounds their number, and the memory for them.

Each substitute is compressed alone, so short ones can outgrow the lost batch. That is why [retention leaves them out](bugs/third-substitutes-make-retention-trim-log.md).

A message that compaction has dropped is given up, though only a later one of its key matters. Its name then goes back, and the files are copied again.

An index server fills a whole gap anew for each frame (`SubstituteTables.fill`). In an independent test with 520,000 batches and 16 readers, on overloaded cores, a node once stalled for a minute. Two more runs gave 0.9 and 4 seconds. Nothing has been changed for it.

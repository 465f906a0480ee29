# 360. What a reader with limited rights may learn

**Problem.** After [180](filtered-reads.md#180-filtered-reads-at-the-cost-of-the-bytes-that-are-wanted), such a reader followed the index
and fetched from the replicas. That had three faults. Each has a test in `LimitedRightsTest`, which failed before 00088c86.

| Fault | Cause |
| --- | --- |
| It could learn the sizes and places of other topics' batches, which release 0.1 did not allow | A filter that names no topic gets every entry |
| A reader of a forbidden topic got silence instead of `DENIED` | It joined its client's shared tail before the denial came. The tail's filter named no topic, so no server saw the forbidden one |
| It could die when it probed a replica | The probe was a raw fetch. 2b16f3b1 had exempted segment 0 on the server, and the test fails without that |

**Options for the leak.**

| Option | Verdict |
| --- | --- |
| The index server leaves out what the user may not read | It closes nothing. A tag is a 12-bit hash, so a user with a right to a prefix can name topics that cover all hashes. Mixed and old batches match anyway. The offsets of its own batches give the bytes between them, and a filtered fetch shows where records begin |
| No entry and no place leaves the servers | Chosen. The index and the replicas again need the right to every topic |

That also removes the probe's exception, and the check of rights from the replicas' filter. Such a client shares no tail, so a server
sees each reader's own filter.

**Cost.** Its messages cross two links, as in release 0.1. If it names its topics, a subscription reads only those for it: in
`SubscriptionTest` the replicas serve under an eighth of the log for two readers of a tenth of it. If it names none, stripes still read the
whole log for it. Many readers in one such client each get their own copy.

The hand-over to and from a shared tail now has a model, `spec/sharing.pml`. It holds over 113,211 states, and fails without each of
five guards. `MissingCodecTest` shows that a node which cannot load zstd fails the read and carries on. Neither found a fault.

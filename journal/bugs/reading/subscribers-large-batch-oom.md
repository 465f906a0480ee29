# One large batch stopped the node that gathers its topic for many clients

**Found by** an independent test of readers.

**How it showed** 60 subscribers of one topic and a batch of 15 MB: the node stopped with `OutOfDirectMemoryError`.

**Cause** `Subscriptions` copied the batch for each subscriber in one turn, counted the copy afterwards, and kept it until the
next demand.

**Fix** A subscription keeps only chunks, which are shared and already counted. It copies them in the task that sends them, so a
loop has one copy at a time, and the copy then counts in `unsent_frames`. While over half of that is spent, a piece over 64 KiB
waits. Reserving copies in `feed_reads` was rejected: a subscription would wait for the share while holding chunks in it.

**Test** `MultipliedInputTest.aLargeBatchIsNotCopiedForEverySubscriberAtOnce`: the peak was 66 MB with 32 subscribers of a 2 MB
batch, and is under 20 MB with 64.

**Cost** Subscribers of a large batch take turns. A piece that is sent in parts, for lack of credit, is copied for each part.
Reasoned, not measured.

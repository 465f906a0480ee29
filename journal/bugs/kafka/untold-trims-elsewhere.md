# Kafka consumers pass trimmed records untold after a trim of a stopped or full log, and in two more cases

**Found by** a review of the exceptions in the documentation.

**How it showed.** In the simulator all brokers were stopped, an admin trimmed the log, and the brokers came back. The partition's
earliest offset was 13,503, though its record at 13,507 was gone. A consumer between the two gets no error. The other cases are
known from reading: a full log, a trim by release 0.1, and `__weft_log` for a user who may not read every topic.

**Cause.** Summaries keep a busy partition's records in runs, so the log is read just before a trim to find the last one that
it takes. The trim of any log that was not ready did not wait for that, since it might be the way out. Release 0.1 kept no summaries, and a
limited user was given none of the whole log. Each left a doubt, and the listener refuses no offset that is in doubt.

**Fix.** A full log can be read, so its trim waits like any other, but only for what it takes. A trim frees nothing on brokers that are down, so it is refused until
it can read. A limited user's earliest offset in `__weft_log` is the highest of its topics', deleted ones included.

Two doubts cannot be removed, since the messages are gone and nothing else recorded them: trims by earlier releases, and trims while all copies of a segment are
lost. The latter go ahead, since they may end a stop, or make the room that a journal's replay needs. Retention did so at once, even if what it took could be read a moment later.
Now it goes on in exact steps, and gives up only after 30 s without one (`UntoldLossTest.retentionIsToldThoughOtherSegmentsAreLost`). An admin's trim is a decision, and does not wait. `docs/guarantees.md` states both.

**Test.** `UntoldLossTest.aTrimOfAFullLogIsTold` and `aTrimOfAStoppedLogIsMadeAtOnceAndIsTold`, and
`KafkaSecurityTest.aLimitedReaderOfTheWholeLogIsToldOfItsOwnLossesOnly`.

**Cost.** A trim was refused while brokers were down, and on full disks until it had read what it takes, which [a later fix](../retention/trim-of-stopped-log-refused.md) ended. A limited user's fetch below the log's start
costs the root a list of all topics' losses, once for each trim and thread of a listener.

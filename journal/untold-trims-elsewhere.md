# Kafka consumers pass trimmed records untold after a trim of a stopped or full log, and in two more cases

**Found by** a review of the exceptions in the documentation.

**How it showed.** In the simulator all brokers were stopped, an admin trimmed the log, and the brokers came back. The partition's
earliest offset was 13,503, though its record at 13,507 was gone. A consumer between the two gets no error. The other cases are
known from reading: a full log, a trim by release 0.1, and `__weft_log` for a user who may not read every topic.

**Cause.** Summaries keep a busy partition's records in runs, so the log is read just before a trim to find the last one that
it takes. A stopped or full log's trim does not wait for that, since it may be the way out. Release 0.1 kept no summaries, and a
limited user is given none of the whole log. Each leaves a doubt, and the listener refuses no offset that is in doubt.

**Open.** Before such a trim, see with `weft admin trim --dry-run` which groups it passes. A limited user should read its topics
by name.

**Test.** `UntoldLossTest.aTrimOfAStoppedLogIsTold`, which is expected to fail. The same trim of a running log passes beside it.
The other cases have no test.

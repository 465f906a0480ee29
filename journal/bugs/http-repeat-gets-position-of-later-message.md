# On a compacted topic, a repeated conditional POST got the position of another client's message

**Fixed.** Found by an independent test of the HTTP API.

**How it showed.** A client posted a line back with a new value and its old headers. After compaction, the first request's repeat got that message's position.

**Cause.** Any kept message with the request's `weft.request` header was taken for its first attempt.

**Fix.** The message must also have the request's value and headers. On a compacted topic the log's earliest message decides, where the log can be read.
Where it cannot, the message's sequence must also show the request's digest. No client copies a sequence.

**Test.** `HttpRepeatsTest.aCopyOfItsLineIsNotTakenForTheFirstAttempt`.

**Cost.** A repeat on a compacted topic also scans the log, as a conflict did already.

If release 0.4 stored the first attempt, and earlier messages are gone, its repeat gets 504.

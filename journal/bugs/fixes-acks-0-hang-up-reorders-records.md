# One refused `acks=0` record makes the producer's other records land out of order

**Fixed.** An independent test of recent fixes found it. No release had it.

A producer sent 8,000 numbered records to one partition, and six over `max.message.bytes` among them. Two runs of numbers were stored interleaved.

**Cause.** After a refusal the listener closes its own side and [goes on publishing](clients-acks-0-refusal-drops-earlier-records.md) what is unread. The client reconnected at once, and both connections were served in turn.

**Fix.** `HangUps` lists such connections. A later one with the same host, user and `client.id` has no produce request read until they have ended. One whose client does not close it stops counting after five seconds with nothing unread.

**Not chosen.** Dropping what follows the refusal loses other partitions' records again. Closing only once all is published never tells a fast client that its partition has moved.

**Test.** `UnawaitedRecordsTest.aNewConnectionDoesNotOvertakeTheOneThatARefusalClosed`.

**Cost.** Another process with the same host, user and `client.id` waits too, for as long as the closed connection has a backlog. A client that comes back from another address is not recognised.

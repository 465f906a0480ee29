# Without idempotence, librdkafka's held-up request is stored after later records if the producer first hears of a move on a new connection

**No exact fix is possible** without idempotence. Found by an independent test of Kafka's clients. The case that it showed, on a connection older than the move, is fixed.

**How it showed.** Packets to a leader were lost for 20 s, while another listener came back and took the partition. Of 2,000 records, 13 were stored after later ones.

**Cause.** The partition gets another broker id, and librdkafka sends there while its request is open at the former. See [the earlier entry](kafka/librdkafka-one-in-flight-reordered.md).

**Fix.** librdkafka closes a broker's connection when its address changes, and takes the open records back in order. So `OpenRequests` lists each former leader again in a
connection's first metadata after a move, at another address and then at its own. Consumers are spared, and so are connections that have shown idempotence, `acks=0` or several requests in flight.

| Option, on paper | Why not |
| --- | --- |
| A fixed broker id for each partition, or a second id for a stand-in | librdkafka asks every broker for its groups, so two ids at one address would list them twice |
| The new leader waits until the former's clients have left | They may be out of reach, and then take a minute |

**Test.** `KafkaLateRequestsTest.librdkafkasRetryIsNotStoredAfterWhatItSentToTheNextLeader`, whose model of the client now reads the metadata, and `librdkafkaAloneIsToldOnceToLeaveThoseThatLosePartitionsToANewcomer`.
With librdkafka 2.13.2 and 2.0.2, the first case had 8 and 10 records out of order before the fix, and none after.

**Cost.** When a listener comes, such producers connect again, and a request that was open at a healthy leader can be stored twice.

**What remains.** A producer that first hears of a move on a connection made since is not helped. Before 2.10, its connection to the listener that answers is left alone, so that kcat never loses all at once. Neither case has been staged with a real client.
No request names its producer, so a new connection cannot be told from those that the entries themselves cause. Telling every new one would keep producers connecting for as long as that lasted, and [garble](kafka-topic-listing-repeats-nodes.md) each `kcat -L`.
`KafkaLateRequestsTest.aProducerThatFirstHearsOfAMoveOnANewConnectionIsToldToo` is expected to fail.

**Why no guard is exact.** A batch without idempotence has no producer id and no number, and its client chooses its timestamps. In these two runs the new leader gets the same bytes at the same times:

| Run | At the former leader | At the new one |
| --- | --- | --- |
| Out of order | The network holds record A, so nothing arrives | B, and after the client's timeout A |
| In order | Nothing is sent | B, and later a new record A |

No node has seen anything else, so A is stored in both or refused in both. A retry does not help as it does [for admin calls](../kafka-late-changes.md#no-exact-guard-exists-for-a-client-that-does-not-retry): A is stored after B however often it is sent.
Only the client knows that A is open, so only it can hold B back. The fix above makes it do that by a side effect of closing a connection, where it can be reached. With idempotence it always does, so no further guess is added.

**What to do.** Set `enable.idempotence=true`.

# librdkafka with `max.in.flight=1` gets a record stored after later ones when a listener pauses

**Found by** an independent test of the clients.

**How it showed.** One producer without idempotence refreshed its metadata every second, while nodes were paused for 7 s in turn. Record 2767 was first stored at 8015, and the next
of its partition at 3540. Both were acknowledged, and nothing was lost. librdkafka 2.0.2 showed it in 3 of 3 runs of twelve pauses, and 2.13.2 in 1 of 3 runs of three. With idempotence it was 0 of 4. Release 0.2 has it too.

**Cause.** librdkafka limits the requests on each connection, so it can have two in flight for one partition. In its `rdkafka_broker.c`, a partition that leaves a broker takes back only the requests
that have not been sent. One that joins a broker waits for the former leader's answers only if the producer is idempotent. So batch 2 goes to the new leader while batch 1 is open at the paused listener.
Batch 1 is then refused or times out, and the client sends it to the new leader.

**Fixed** later, [through the metadata](../kafka-held-up-request-lands-late.md). No answer to a batch can prevent it. The new leader gets the same bytes at the same times in these two histories, and a paused listener can tell it nothing:

| | At the paused listener | At the new leader |
| --- | --- | --- |
| Out of order | Record A waits | B, and after the client's timeout A |
| In order | Nothing | B, and later a new record A |

| Option, on paper | Why not |
| --- | --- |
| Refuse the retry by its older timestamp | Applications choose timestamps, and all of librdkafka's producers have one client id by default. A like guess [reordered innocent producers' records](neighbour-reorders-producer.md) |
| The woken listener gives an error that is not retried | The client may have timed out and retried by then. Producers with default settings would have records fail at every pause |
| Name no new leader until the client has timed out | Only the client knows `socket.timeout.ms`, 60 s by default. Every failover would take that long |
| Keep a partition's broker id for ever and move that id's address, as for kafkajs | It may work, since librdkafka closes a connection whose address has changed. It has not been built or tried: see below |

The last came closest. A request for metadata does not say whether its sender is a producer without idempotence, so it would apply to all users of librdkafka.
With one id, as kafkajs has, one listener would carry all their load. To spread it takes a fixed set of ids that are not nodes' ids, and a connection for each. The change of ids at an upgrade
[lost kafkajs's records](../kafkajs/kafkajs-loses-after-upgrade.md), so it needs long tests with each client. The case has not been run against Kafka, whose leaders also change their ids.

**Test.** `KafkaLateRequestsTest.librdkafkasRetryIsNotStoredAfterWhatItSentToTheNextLeader` sends the client's requests.

**Cost.** See the later entry.

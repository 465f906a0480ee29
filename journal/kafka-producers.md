# How do Kafka's producers keep their order across listeners?

## 50. Idempotent Kafka producers across listeners

### The problem

A Kafka producer numbers its records for each partition, and retries at another broker. A listener can die, or be paused with
requests in its socket and wake at any time. So the next sequence cannot live in a listener.

### Options, on paper

| Option | Why not |
| --- | --- |
| Producer state in a group's named offsets | Not atomic with the batch: a crash between the two writes duplicates it |
| One named publisher for each producer | A producer's partitions go to several listeners, which would fence each other. One count cannot give many sequences |
| A name for each producer, epoch and partition, with no change to the core | Three holes, below |

The third option's holes were found by reading `TransactionManager` in Kafka 4.4.0:

1. Java's client bumps its epoch by itself and renumbers what it has in flight. With the epoch in the name, nothing fences
   the old one, so a listener that wakes would append those records a second time.
2. Weft's client confirms an outcome once it has delivered it, which is before the Kafka client has heard. A retry at another
   listener would be known for a duplicate, but its offset would be gone.
3. Names last until they are deleted, and a dead listener deletes nothing. The quota would fill.

### The choice

A name for each producer and partition, and two small additions that say nothing of Kafka. A name can have a *term*: a higher
one restarts its count, a lower one is fenced, and such a name expires. A publisher can *keep outcomes*, by confirming eight
batches late. `KafkaFaultsTest` moves a producer back and forth, and wakes a listener that holds both old sequences and an old
epoch.

It costs an open for each partition on each new connection, and a name for a day, as Kafka keeps a producer id for a day. A
fleet of short-lived producers needs a shorter `name.expiry`.

### What went wrong

With `name.expiry=3s`, confluent-kafka (librdkafka 2.14.1) stopped for good after 8 s of idleness: "unknown producer id ...
9 retries: unable to retry without risking duplication". The listener had found the expiry by a failed publish and answered
with timeouts. librdkafka starts a new epoch only if it hears `UNKNOWN_PRODUCER_ID` on a batch's first try. Now a sequence
that has been idle for half the expiry opens its name again before it decides. The same script then passed, with a node killed
in the middle: 40,200 records, each read once at its acknowledged offset.

Java's client must not get that error, since it would renumber a first batch that is still on its way to another listener. So
the answer depends on the client's software name, which is the one place where anything does.

Eight kept outcomes were chosen because a client has at most five batches in flight. That was wrong: the five are for each
connection. Under flapping links, one of 68,000 records succeeded with the offset -1. The likely cause is that its answer was
lost, and that the producer sent more batches to the next listener before it timed out. That listener now keeps the outcomes
that it found at its open. A test covers this sequence; the flapping run was not repeated. A second move in the same wait still
lost the offset.

### Outcomes for many moves

The five batches in flight need not be the latest five, but each is among the last five of some connection. So the shard now
keeps the last eight outcomes of each identity of a name, and the listener's own list is gone. Nothing tells the shard that an
abandoned connection's answers arrived, so these need a bound, which is 128 identities. Searching the log for the batch would
need a list of identities too, and was not built. `KafkaFaultsTest` retries the last five batches of each of 20 connections.

### A first batch after the name has expired

A listener that was paused for longer than `name.expiry` could find the name gone, and append a first batch again. This was
found by reading. The options, on paper:

| Option | Why not |
| --- | --- |
| Never delete a name | No bound |
| Refuse producers that are older than an expired one | Java's client keeps its id for life, so a long-lived one could never use a new partition |
| Ask for every first batch twice | A retry and a warning for each producer and partition |

The choice is the third, but only where a filter of deleted names says that the name may have expired. A client that sends the
batch again has sent it after the open, and any other listener that takes it later fences that open. No clock is involved. The
filter is never cleared, so after some millions of expired names most first batches cost one retry. A client that itself retries
for longer than `name.expiry` cannot be told from a new one.

`KafkaNamesRoomTest.aNewProducerOfOldRecordsCarriesOnInOrder` runs Java's producer with every filter full. On such a cluster, kcat with `enable.idempotence=true` also
produced 2,000 records, which were read once and in order.

## 85. Three ways in which the Kafka listener gave a wrong answer or lost records

The manual warned of the first two. The third was found by reading `Sequence.close`, and then shown with kcat.

### A retry that succeeded with the offset -1

The shard keeps a name's outcomes for 128 moves. An older retry got `DUPLICATE_SEQUENCE_NUMBER`, which clients report as
success. The first two options were judged on paper, against `Sender` and `TransactionManager` in kafka-clients 4.4.0.

| Option | Result |
| --- | --- |
| An error that is not retried | The client bumps its epoch and renumbers what else it has in flight, which may be stored already. That makes real duplicates |
| `REQUEST_TIMED_OUT` until the client gives up | Safe, but the partition stands still for two minutes and innocent records expire |
| Find the batch in the log | Chosen |

[Entry 50](kafka-producers.md#50-idempotent-kafka-producers-across-listeners) supposed that a search needs a list of the name's identities. It does not: they all
share one slot of one bucket, and the slot is part of each identity. So `DuplicateSearch` counts the slot's messages back from the
nearest known outcome, 65,536 positions at a time. Only a batch that has been trimmed still times out. The cost is a filtered
read of that stretch, while the partition's later batches on that connection wait. With the search, the shard's history of 128
moves is only a cache. It stays, because it is part of the stored format.

### A retry from before the name expired

Once a name is forgotten, an idle producer's new batch and a retry of its last one look the same. Memory is bounded, so the
listener must either refuse or take the risk, as Kafka does. No test was run of the options that lost.

| Refuse a batch under a forgotten name if | Who is refused wrongly |
| --- | --- |
| Always | Every producer that leaves a partition idle for a day |
| Its timestamps are older than `name.expiry` | Anyone who copies old records, which the manual tells people to do, once the filter of deleted names has filled |
| Its timestamps and its producer id are both older | A producer that has run for over a day and sends day-old records to a partition that it has not used for a day |

The third was chosen. The id's age needs no state: bucket and serial number are unique without the slot, so those 16 bits hold
the hour of issue. The error is `PRODUCER_FENCED`, since after any error that is not fatal the client renumbers and resends.
This one guard rests on clocks. Records with no timestamp, or a future one, can still be repeated by a producer that is cut off
for a day and whose delivery timeout is longer than that.

### `acks=0`, and a producer that closes at once

`seq 1000 | kcat -P -X acks=0` stored nothing, on a healthy cluster. The first batch waits for its publisher to open, the
socket ended meanwhile, and the listener dropped its queue. With 200,000 lines, all arrived.

The first fix kept the socket half open until the queue was empty. It passed its test and kcat, but could not work under TLS,
where a `close_notify` closes the whole channel. Now such a connection outlives its socket, by 30 s at most. Other connections
still drop their queues: their clients send those batches again elsewhere.

## 110. Forgetting a Kafka producer without trusting a clock

[Entry 85](kafka-producers.md#85-three-ways-in-which-the-kafka-listener-gave-a-wrong-answer-or-lost-records) refused a batch under a forgotten name if it looked a day old by the
listener's clock. A batch with no timestamp or a future one looked new, and was stored again.

Java's client answers every error that is not fatal by renumbering and resending, so it cannot be asked whether a batch is a
retry. With bounded memory, then, some innocent batches must be refused. The options were judged on paper.

| Option | Why not |
| --- | --- |
| Refuse every producer that is older than a forgotten one | Ends every service that writes to a partition once a week, or to a new one |
| Refuse timestamps over an hour ahead, as Kafka 4 does | Still rests on the listeners' clocks |
| A name for the whole producer, which keeps those of its partitions alive | They lie in different shards, and an idle producer is still ended |
| Keep each forgotten name's count | Only puts the question off, and changes the checkpoint's format |
| Compare the batch with what was forgotten, not with the time | Chosen |

A retry has the same bytes, so any number that is worked out from them is the same too. The bucket keeps the highest such
*stamp* of all that it has forgotten. A batch with a higher one was never stored there, whatever any clock says. Clocks only
decide when to forget, so a wrong one can refuse a producer and cannot repeat a record.

That also covers a paused listener that wakes with a first batch, so asking for first batches twice is gone.

**Who is still refused wrongly.** A producer of over a day that sends day-old records to a partition that it has not used for a
day. Names are now forgotten only while a shard has over 10,000, so a cluster with fewer refuses nobody.

**Cost.** An open each hour for each active partition. A record stamped next year keeps its name until then. Released nodes must
pass the stamp on and store it, so it rides in the nonce, which leaves 38 random bits, and the bucket's is a word after its
filter. For the same reason the shard refuses the open, where a flag in the reply would be neater: a released shard sets that
flag for innocent names. Names from before the upgrade have no stamp, and are forgotten with no guard.

**Found on rereading.** Any user could open a name with the highest stamp and delete it, and so have all producers refused for
good. A deletion now drops a stamp that is not yet old.

## 125. A second look at forgetting and searching

A review of entries [110](kafka-producers.md#110-forgetting-a-kafka-producer-without-trusting-a-clock) and [111](groups.md#111-groups-that-skipped-or-stayed-and-a-search-that-guessed) found five faults.
Each has a test that failed before its fix. The options were judged on paper.

### Producers that were ended while there was room

Above a tenth of `shard.names` a shard forgot any name that was a day old, in whichever bucket it came to first. So a weekly job
that stamps records with their event time was ended, with nine tenths of the room free.

| Option | Why not |
| --- | --- |
| Forget only when nearly full | Every cluster with short-lived producers would checkpoint a full table, every 10 s |
| Have the listener keep its producers' names alive | Clients close idle connections after minutes |
| Sort a shard's names by stamp | Work across buckets, in the shard's thread |
| A grace of 24 days at a tenth, which falls to none at half | Chosen. The table settles where only the oldest go |

It costs checkpoints of up to 50,000 names where they had 10,000. The refusal itself stays: with bounded memory, the other
answer is to store a retry twice.

One in 64 names from before the upgrade has a nonce that reads as a stamp. Half of those lie in the future and keep their names,
which takes under 1% of the room. That stays too.

### The log was read once for every partition and every earlier time

A listener now keeps the latest timestamp of each 131,072 positions that it reads, for consumers too, and a search passes over
the stretches that are too early. One late timestamp costs only its own stretch. The marks for each partition stay, since they
let a search advance when another topic is stamped ahead throughout.

Behind 3 GB on tmpfs and on shared cores, `kcat -Q` took 3.5 s. Three more, for other topics and earlier times, took 0.1 to 0.2 s.

What a listener has not read since it started must still be read once. An index that outlives it needs the brokers to
put timestamps into descriptors, which changes every stored epoch. A default for `kafka.timestamp.lead` would skip records
silently, and an hour of a busy log is too much to read anyway.

With no bound, the lead was taken as 292 years. So a search for a timestamp in microseconds started at the end, and found nothing.

### Groups

- A reset removed the marks of dropped topics. A group that was reset, went on without the topic and then took it back skipped
  messages with no error. A reset now moves the marks.
- A program that took a Kafka group over with `commitOffsets` was fenced at every sweep, and lost its offsets after a week.
  A sweep now notes the sum of the offsets, and a later one leaves the group alone if that has changed.

`weft groups reset` on a Kafka group printed a position and moved nothing, and the group never expired after that. It now refuses.

## 145. Fencing Kafka producers that have no id

### The problem

librdkafka does not use idempotence by default. With `acks=all` and one request in flight, a paused listener left
`v0 v1 v2 v3 v1`, where Kafka leaves `v0 v1 v2 v3`. Each connection had an unnamed publisher, so nothing could fence it.
Reading the code gave three ways to that log:

1. The request waits in the paused listener's socket.
2. It is in flight in the old publisher, at a slow broker, after the client has been told of a timeout.
3. It waits in TCP's retransmissions during a cut, and arrives after the listener leads again.

### Options, on paper

| Option | Why not |
| --- | --- |
| Drop a request whose socket has closed | The end of the socket can be lost or late, and does nothing for 2 |
| Publish only under a lease | The pause can fall between the check and the write |
| A name for each client host, client id and partition | All of librdkafka's producers are called `rdkafka`, and would fence each other |
| One name for each listener, which its successor opens | Misses 2 when the client comes back to another thread of the same listener |
| One name for each partition, and nothing more | Covers 2. The woken listener leads again within a second, opens the name and writes |
| That, and refuse all that was sent before the open | Loses the first batch of every `acks=0` producer, with no fault at all |
| That, and refuse a connection that is older than another listener's last write | Chosen |

Kafka's own fence is the time of arrival, which is enough there because leadership comes back after minutes. The connection's
age is the only lower bound on the time of sending that holds with pipelining. It is compared by log positions, not clocks: the
listener polls the log's end, and the name's kept outcome gives the last write.

A first version recognised its own last write by the name's count. A name that expires and is written again can reach the same
count, so it compares positions instead.

### What it costs

- Such producers must now go to the leader, and reconnect once after their partition has moved.
- A name for each partition that they use. Users could have taken those names first, so `__weft_` is now reserved.
- A hop to the partition's thread, and five questions a second from each listener.

As in Kafka, nothing orders two connections to one healthy listener, beyond the order in which it reads them.

`KafkaLateRequestsTest` covers 1 and 3, and failed at 2a076a4. With librdkafka 2.14.1, timeouts of 1 s, ten records a second to
each of three partitions, and each node paused for 7 s in turn, 2a076a4 stored 4 records after newer ones, and this design none. Two
earlier trials, with timeouts of 2 s and metadata fetched every second, did not show the fault at 2a076a4.

### Late commits

[Entry 127](kafka-groups.md#127-a-kafka-commit-that-was-undone) left out consumers that are no members, because a group is loaded by the
very request that resets it, so every reset would look older than the takeover. Now each write stores a checksum of the offsets
and the process, with the age of the newest connection. A listener that finds its own needs no caution. The hourly sweep leaves
one. A late commit that would undo a rewind is now refused too.

That was not enough. librdkafka's admin client, whose connection was older than the consumer's, failed to reset a stopped group
with a transport error. Members' late commits are fenced by the generation anyway, so the order is now forgotten when the last
member leaves, and a reset of such a group always passes. Only a group whose consumers never join can still cost a tool one try.

## Rare cases, as of 0.6

With `acks=0`, a refused batch closes its connection. Until the rest of that is published, sends wait on new connections with the same host, user and `client.id`. What is unread at a close waits for its user's quota, and from 1 MiB on that user's new connections wait too.

Each idempotent producer of kafkajs is disconnected once when it first sends to a stand-in for node 1. For 10 minutes after broker 1 has moved, a `sendBatch()` of several topics gets `DUPLICATE_SEQUENCE_NUMBER` if it equals one of its connection's first, since kafkajs repeats a send that the move caught.

A record counts 10 bytes more for each header. A request may have 64 KiB before the login, which must come within 30 s. All its lists together may have about 260,000 entries, or 65,000 to create topics or describe settings.

kafkajs does not name itself, so the listener knows it by the versions of its requests. sarama looks the same, and loses only the spreading of its load by that.

| kafkajs | So the listener |
| --- | --- |
| Retries a send only at brokers that have not answered, and drops records whose partition has moved to one that has | Tells it that one broker leads every partition |
| Changes the id of its seed broker, even during a request | Closes a producer's first connection to a stand-in, so that it picks another seed |
| Asks for metadata only where it is connected | Names another node as the controller, so that it has a second connection |
| Gives a failed batch's sequence number to its next send | Numbers the batches itself, and keeps digests of the doubtful ones with the name |
| Makes retries that look like new sends | Acknowledges a repeat only if that answer is right for a new send too |
| Takes the answer to an empty request for the success of a send | Answers such a request with an error |

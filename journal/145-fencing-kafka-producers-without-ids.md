# Fencing Kafka producers that have no id

## The problem

librdkafka does not use idempotence by default. With `acks=all` and one request in flight, a paused listener left
`v0 v1 v2 v3 v1`, where Kafka leaves `v0 v1 v2 v3`. Each connection had an unnamed publisher, so nothing could fence it.
Reading the code gave three ways to that log:

1. The request waits in the paused listener's socket.
2. It is in flight in the old publisher, at a slow broker, after the client has been told of a timeout.
3. It waits in TCP's retransmissions during a cut, and arrives after the listener leads again.

## Options, on paper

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

## What it costs

- Such producers must now go to the leader, and reconnect once after their partition has moved.
- A name for each partition that they use. Users could have taken those names first, so `__weft_` is now reserved.
- A hop to the partition's thread, and five questions a second from each listener.

As in Kafka, nothing orders two connections to one healthy listener, beyond the order in which it reads them.

`KafkaLateRequestsTest` covers 1 and 3, and failed at 2a076a4. With librdkafka 2.14.1, timeouts of 1 s, ten records a second to
each of three partitions, and each node paused for 7 s in turn, 2a076a4 stored 4 records after newer ones, and this design none. Two
earlier trials, with timeouts of 2 s and metadata fetched every second, did not show the fault at 2a076a4.

## Late commits

[Entry 127](127-a-kafka-commit-that-was-undone.md) left out consumers that are no members, because a group is loaded by the
very request that resets it, so every reset would look older than the takeover. Now each write stores a checksum of the offsets
and the process, with the age of the newest connection. A listener that finds its own needs no caution. The hourly sweep leaves
one. A late commit that would undo a rewind is now refused too.

That was not enough. librdkafka's admin client, whose connection was older than the consumer's, failed to reset a stopped group
with a transport error. Members' late commits are fenced by the generation anyway, so the order is now forgotten when the last
member leaves, and a reset of such a group always passes. Only a group whose consumers never join can still cost a tool one try.

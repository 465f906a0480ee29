# Forgetting a Kafka producer without trusting a clock

[Entry 85](85-kafka-retries-and-hasty-producers.md) refused a batch under a forgotten name if it looked a day old by the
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

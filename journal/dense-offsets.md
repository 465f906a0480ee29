# How do Kafka's offsets become dense and exact?

## The problem

Up to 0.3 a Kafka offset was the record's position, so a partition's offsets had gaps. With no fault at all, `kafka-consumer-groups` gave a lag of 900,050
for 10 unread records, and `kcat -o -10` gave one record.

A partition's bounds came from summaries, which had holes after a failure. The listener then waited for 1.5 s and gave an upper bound. After one `kill -9`,
a quiet partition's latest offset went from 30 to 26,964,030 and back, and Spark died at that and at every restart. An empty batch moved consumers to such a
guess, it ended kafka-python 2.0.2, and so the listener [guessed at its client's release](bugs/kafka/later-kafka-python-never-reaches-end.md) too.

The [topic index](../docs/internals/topic-index.md) now counts every partition behind the order. This page is about how the listener uses it.

## Who numbers a fetched record?

| Option | Verdict |
| --- | --- |
| Store the offset with the record | It is not known until after the batch is stored and ordered. Not built |
| Ask the index for each record or batch | A question for each block that is read, and a replay at the indexer for each old one. Not built |
| **Look up one place, and count while reading** | Chosen. A connection keeps its place, so a running consumer's questions are answered from the indexer's memory |

Counting is right only while the topic keeps its partitions and its numbering. A long poll reads past what the index has said, and an upgrade may end just there.
A record would then get its position, which is above its true offset, and a commit of that would skip records.

| Option | Verdict |
| --- | --- |
| Have the index hold the long poll, and read afterwards | The read would begin only after the index has answered, and each idle partition would be a waiter there. Not built |
| **Read ahead, and ask again before answering** | Chosen. It costs one round trip when a fetch has waited, and makes the watermark exact too |

0.3 let a replay [reuse bounds for 250 ms](kafka-partitions.md#251-kafkas-replays-without-a-barrier-for-each-fetch), for a gain that was never measured.
That is gone, since such a watermark can be below a latest offset that the client has just been told.

## What is the latest offset where offsets jump?

The obvious choice is the next record's offset, which for a quiet partition of an upgraded cluster is the base. No record lies just below that, so a consumer
would never get there without the empty batch, and tools would show a lag for ever. It is one past the last record instead. Offsets up to the next record's are in range,
so a commit that 0.3 had moved far ahead still works. The cost is one jump of the lag in Kafka's tools, when the first new record comes.

A tester then found that such a commit lay above the latest offset for good: librdkafka reported no end, so `kcat -e` hung, and tools showed a lag of -1,000.
OffsetFetch now gives it as the latest offset, which stands for the same records. Raising the watermark for that one consumer would have ended the hang alone.

## During an upgrade

The index answers only once every node runs 0.4 and the old messages are counted, which can take hours. A refusal proves that all earlier positions are their own
offsets, so the same code serves fetches from an extent that is made of the log's bounds. Three things were missing.

| Missing | Options | Chosen |
| --- | --- | --- |
| The latest offset | The log's end would fall later. Keeping 0.3's summaries would be a second implementation. Waiting would stop every consumer that starts at the end | Read backwards in growing windows, and remember the empty range |
| The watermark of a fetch that stops short | A lower bound could fall. A backward search would hold up the fetch | -1, for "not known" |
| What each partition has lost | Waiting for the upgrade's end was built first. A consumer of a quiet partition then stands still, even with new records, once retention has passed its offset | Topics get their floors from 0.3's own query of the root (`EarlierFloors`) |

## What went wrong

- **The simulator passed, and a real rolling upgrade did not.** A listener's client leaves its own node after 5 s, and one of 0.3 cannot be asked about topics.
  The simulated upgrade was mixed for only 3 s. A client within a node now goes back to it for such a question.
- "This node is too old" was first taken as proof that the upgrade goes on. A client concludes that from its connection, without sending anything, and the process at its other end may be long gone.
- The model found at its first run that a batch which was on its way while partitions were added was acknowledged in one partition and lay in another. Kafka's records are now pinned.
- After going back to an old log, a commit is cut to the fork's position. With dense offsets that is far beyond the partition's end, so the group would skip new records.
  Every recovery now makes offsets go on from the log's end.

## Results

| Check | 0.3 | Now |
| --- | --- | --- |
| The lag that Kafka's tool gives for 10 unread records, beside 10,000 of another topic | 10,010 | 10 |
| Spark through three kills, beside 400,000 messages a second | Died in 2 runs of 3 | Ran on, in one run. The latest offsets never moved |
| `KafkaOffsetsTest`, 44 seeds each of faults, an upgrade and a recovery | | No wrong answer |
| A rolling upgrade of three real nodes from 0.3, with a trim in the middle, under librdkafka | | 45,947 records, each read once at its acknowledged offset, with no error. The longest pause was 0.1 s |

In the simulator, with a round trip of 2 ms, the median wait for an acknowledgement is:

| Pause between batches | Weft's publisher | Kafka's producer |
| --- | --- | --- |
| None | 8.2 ms | 9.9 ms |
| 30 ms | 8.9 ms | 10.4 ms |
| 700 ms | 9.7 ms | 10.8 ms |

On three real nodes of one very busy machine, alternating with 0.3, the runs differed more than the releases. These are the medians in ms, from `weft bench --kafka`
with 6 partitions and messages of 100 bytes:

| Messages a second | Acknowledgement, 0.3 | Now | Delivery, 0.3 | Now |
| --- | --- | --- | --- | --- |
| 2,000 | 6.1, 7.3, 9.1 | 8.8, 11.3, 8.2 | 8.4, 11.1, 14.0 | 13.0, 17.5, 11.5 |
| 50,000 | 4.2, 6.8, 4.5 | 7.4, 8.0, 4.4 | 6.4, 11.2, 7.3 | 10.9, 12.5, 6.4 |

## What it costs

- Upgraded brokers feed no summaries, so a listener that still runs 0.3 guesses more often. In one of two rolling upgrades, a latest offset was 82,841 for 68,540 after a wait of 3.4 s, which fits such a guess.
- A produce request and a fetch each ask an indexer, so they wait while its shard fails over.
- The retry of a batch that has been trimmed gets the offset -1, since the index keeps nothing below the log's start.
- A deleted topic's counts were dropped at first, so a consumer that had read everything was out of range once the name was used again. [Now they go on](deleted-and-hidden.md).
- A replay of a partition that is rare in a busy topic may get one record for each fetch. Summaries let 0.3 jump within a fetch.
- Scans run on loops, so that the simulator can run them. Two loops for each of `kafka.threads` take the place of up to 32 threads.

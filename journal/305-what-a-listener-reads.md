# 305. Does a listener read only what it needs?

`weft-kafka/interop/run rare`, three nodes: 200,000 messages of 1,000 bytes, and 20 of a rare topic between them, read by kcat.

| Percent of the log's bytes | Read from copies | Sent by brokers |
| --- | --- | --- |
| Following the rare topic at the tail | 0.001 | 0.007 |
| A cold replay of it | 0.001 | 0.001 |
| A search by time | under 0.001 | under 0.001 |

**A fault.** Run straight after a check whose topic was most of the log, the tail's figures were 10% and 25%. A scan stops naming its topics when
they have half of the positions, and looked again only after 16,384 more, whatever their size. Worse, a topic of many tiny messages kept it
unfiltered for good: `KafkaBoundsTest.aTopicWithMostOfThePositions...` had 72 MB sent for 100,000 messages of one byte.

| Fix | Nodes' processor time for a warm replay of a log that is one topic, 400,000 of 1,000 bytes |
| --- | --- |
| Decide by positions, as before | 1.6 to 2.8 s, median 2.1 |
| [Always name the topics](alternatives/kafka-always-filter.patch) | 1.6 to 3.3 s, median 2.5 |

Those are eight replays each, by kcat, on a machine with a load of 50. At the tail the two could not be told apart. So the unfiltered read stays, but ends
once other topics' bytes are 256 KiB ahead, and is then tried half as often.

**Lag** was right: 7 for a stopped Kafka group behind 1.5 million messages of another topic, in the command, the metrics and
the page. The shipped alert, in a real Prometheus, fired after its ten minutes for a Kafka group that was 1.5 million behind, and for neither of
two groups of the small topic. But the page called such a group exclusive, and it and the command said that it read all topics.

**Left as it is.** Each listener reads all partitions of a topic. A replay of the common topic, with six partitions on three listeners, had 4.4 times its bytes sent.

# 363. Huge batches in stripes, and replays of a rare topic

## Huge batches

**Problem.** A batch is fetched and sent for each stripe that it reaches into. One of 65,536 messages spans sixteen.

Stripes cannot be removed. Relays need them for readers with no filter, and to spread a hot topic. Brokers need them for clients of release 0.1, during an
upgrade, and for readers with limited rights that name no topic. All other filtered readers have left the brokers' stripes.

| Option | Verdict |
| --- | --- |
| A batch belongs to the stripe of its first message | Not built. Old clients expect it in each, so the cache would hold two kinds of piece |
| A reader that meets such a batch pulls enough stripes as one for eight of them | Chosen. Readers of hundreds of relays already pull several as one |

In `FeedTest`, with batches of sixteen stripes, the replicas serve 1.0 times the log, down from 15.2. A batch of up to two stripes can still be
fetched three times. A huge batch among small ones is noticed too late for the pulls that are open.

## A rare topic

`bench/reads --steps rare` writes a log in which one message in 10,000 has a topic of its own, restarts the cluster and replays that topic.

| The other messages are in | What the replicas read, of the log's bytes |
| --- | --- |
| Batches of 64 | 0.29% |
| Batches of their own | 4.04% |

That is with `--rare-rate 50000`, so 500,000 messages of 1 KiB, on tmpfs at def4ce4a.

The rest is the index. A slice holds about 40 bytes for each batch, and an index server reads it all to look at the tags.

**Summaries would not help here.** A block of the archive has the entries of 500 ms or 512 KiB, which is over 10,000 batches in a busy log of single
messages. So nearly every block has one of the topic's, and a block is read whole. A topic's track also has at most 256 runs, so beyond 2.6 M
positions it no longer separates such messages. Summaries would help a topic that comes in bursts, or far more rarely. They would also make
delivery depend on them, which it does not today, so replays do not use them.

What would meet 2% for single messages is a new format of the archive: blocks of a few hundred entries, with a filter of topics for each
in the page above. It was not built.

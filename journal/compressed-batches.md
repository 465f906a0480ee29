# How are Kafka's compressed batches kept?

In Weft's own layout, compressed with zstd, behind a preamble that old readers pass over. Consumers get the producer's own bytes while the listener still has them.

## The problem

The listener expanded every batch, since a pinned batch could not be compressed: a pin is a mark in the body. JSON was stored, copied and fetched at about twelve times Kafka's size.

## The options

| Option | Verdict |
| --- | --- |
| Store the producer's bytes as a new kind of batch | Not built. A reader of release 0.3 fetches raw ranges, and wants exactly the length that the index gave. So no server can convert a record for it, and it could not read the log any more. Every client would also need snappy and Kafka's framings |
| The same, converted and padded to its length for old readers | Not built. Nothing promises that the converted form fits |
| Store both forms in one record | Not built. By the table below, that is 1.6 to 2.5 times the bytes |
| Compress again with zstd, and expand to find the pins | Not built. Every listener would expand the batches of all partitions |
| The same with a list of the pins in a skippable frame | Chosen. No new layout, and no new dependency |

A consumer must get the producer's codec and no other, since kafkajs and kafka-python know only gzip without further packages. So the preamble names it.
A partition's producers and consumers meet at one listener, which keeps the last batches as they came. Any other fetch compresses the batch once for each cached block, on a scan's thread.
The kept batches are found by position. By sequence number they would be known sooner, but a batch that times out unsent gives its number to the next.

## Measurements

40,000 JSON records of 19.0 MB, through librdkafka with `linger.ms=50`, one run. The stored bytes are one copy's batches, without their digests. Release 0.3's `weft read` printed the same records, with and without a filter.

| Codec | Produced, MB | Stored | Fetched |
| --- | --- | --- | --- |
| None, and before this change any | 19.45 | 20.21 | 19.45 |
| gzip | 1.03 | 1.63 | 1.03 |
| snappy | 2.21 | 1.63 | 2.21 |
| lz4 | 2.41 | 1.63 | 2.41 |
| zstd | 1.28 | 1.63 | 1.28 |

That run had zstd's level 3. In blocks of 16 and 256 KiB, `zstd -b` compresses such records at 708 and 860 MB/s, by 15.7 and 19.0 times. Level 1 does 1,034 and 1,494 MB/s, by 16.5 and 20.6 times, and is now used.

## What it costs

- A message's row of 14 bytes stays plain, which is a third of the stored bytes here. Filters and old readers need it so.
- The listener compresses each batch once, and the broker expands it to check it.
- A replay compresses again, and so does a fetch that overtakes the producer's acknowledgement.
- A fetch from the middle of a batch gets the rest of that batch uncompressed.
- The cache holds a batch in both forms, so it reaches no further back than before.

## Odd framings

Hand-made batches were read with librdkafka three ways: as their producer sent them, expanded, and after a restart. At ec093505 these went wrong.

| Batch | What happened |
| --- | --- |
| gzip in two members | Acknowledged. The consumer got the first member's 25 records of 50, and no error |
| LZ4 with bytes after its frame | Acknowledged. The consumer stopped there for as long as the batch was cached |
| Codec 7 | It and the partition's next batch timed out |

Refusing the first two would have broken producers that worked, so the listener compresses them anew, as in a replay. That includes LZ4 frames with a size or a checksum of their content, which Kafka's decoder does not check.

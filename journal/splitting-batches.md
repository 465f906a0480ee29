# What does it cost a broker to split a batch among its heads?

## The problem

Each [head](stripes.md) gathers a few slot ranges or topics, so a broker selects from every batch for 5 to 50 filters.
For each filter it read all rows three times through Netty's accessors, copied the messages one by one, parsed the result again, expanded that again if it was compressed, and checked it.

## The change

`BatchSplitter` reads the rows once into flat arrays. A filter is then one pass over an array of routing numbers, with no branch, and topics are looked up only for messages that pass.
A message is checked once, where it lies, however many filters take it. Neighbours are copied together. The bytes that go out are the same as before.

One thread split batches of 64 KB among filters that each take a range of slots, with a CRC of each selection. A quarter of each value is random.
Times are the best of eight rounds of the thread's CPU time, on Java 25 and a busy machine.

| Batch | Filters | Before, µs | After | Garbage before, KB | After |
| --- | --- | --- | --- | --- | --- |
| 64 messages | 5 | 45 | 13 | 1.5 | 0.3 |
| | 50 | 153 | 24 | 8 | 0.3 |
| 640 messages | 5 | 306 | 54 | 13 | 0.3 |
| | 50 | 1,677 | 128 | 121 | 0.3 |
| 64, with zstd | 5 | 169 | 177 | 295 | 212 |
| | 50 | 360 | 219 | 243 | 175 |
| 640, with zstd | 5 | 519 | 280 | 336 | 233 |
| | 50 | 1,981 | 530 | 426 | 218 |

## What is left

- A compressed batch costs mostly its compression again, on the heap, so few large selections gained nothing that shows. Sending them expanded would cost the links several times as much.
- Pushes share a pass if their readers are on one loop, as heads are. Each fetch still reads and splits by itself.
- Lists of messages by slot would spare the pass for each filter, but must be merged back into order. They were not tried.

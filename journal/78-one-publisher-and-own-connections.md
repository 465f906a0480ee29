# One publisher's loop, and thousands of connections

Runs are on tmpfs, on a 32-vCPU machine of their own, one each, old and new in turn.

## One publisher

**Problem.** One publisher should reach 1.5 GB/s. Its client loop was 97% busy and no other thread over 50%. That loop read
every batch from another core's cache for its checksum, and was also one of four that fetched for the benchmark's reader.

- The checksum covers the header, which is stamped only on the loop. Now the caller's thread sums the rest while it is hot,
  and the loop joins the header's part to it by arithmetic (`Crcs`). Joining the messages' own checksums would save that pass
  altogether, but costs two multiplications of 32 steps for each message, which is about what summing 1 KiB does. It was not built.
- The benchmark's readers have a client of their own, as Kafka's consumers always had. That is a change to the
  measurement and not to the product, and the two were not measured apart.

| `weft bench --publishers 1 --warmup 6 --seconds 4` | GB/s | Ack p50 / p99 ms | Busiest client loop |
| --- | --- | --- | --- |
| 40f8c18 | 1.15 | 26 / 40 | 97% |
| ce9a81a | 1.71 | 16 / 28 | 95% |

What is left on that loop is mostly the kernel's copy into the sockets.

## Own connections

**Problem.** 5,000 publishers with their own connections once got almost no acknowledgements for 5 to 6 s (entry 73).

There were three causes. No listen queue overflowed, which was the first guess.

1. **Cold JVMs.** In the first seconds their compilers took 6.5 to 8 of 16 cores. That remains.
2. **All connections were made by the first batches.** They are now made when a publisher opens.
3. **Overload fed itself.** A lane with thousands of ready sockets takes longer to come round to one than a client's
   patience. Each connection then pinged, which costs as much as a batch, and next sent its batches again through new
   connections to other brokers. Now a broker that any connection of the loop hears from is not silent, for up to 2 s. The
   cost is that one dead connection to a live broker is left to the publisher's own deadline, 200 ms or more. This was found by reading.
   `BrokerChoiceTest.aBrokerThatIsHeardOnOtherConnectionsIsNotSilent` has 26 needless resends without the rule and none with it.

Half of the batches were also held, since staying with a broker for a run (entry 73) applied only to a crowded connection,
and one publisher's never is. It now applies to a crowded loop too.

`bench/own-connections /dev/shm 400000` has 40,000 publishers in eight processes, ten nodes and a reader. The first two rows
measured 8 s after 20, and the others 10 s after 30 on another host. A rate above 400,000 is a backlog being worked off.

| Commit | Acknowledged a second | Ack p50 / p99 ms | Longest stall, ms | Held |
| --- | --- | --- | --- | --- |
| 40f8c18 | 257,000 | 1,591 / 10,789 | 7,720 | 56% |
| ce9a81a, which connects at the open | 367,000 | 626 / 8,413 | 2,255 | 49% |
| ce9a81a | 496,000 | 432 / 10,674 | 2,764 | 51% |
| 8681b02, with all of it, and others' changes | 399,000 | 27 / 162 | 415 | 7% |

A batch then costs about 18 µs in a broker and as much in a client loop, about half of it in the kernel.

# What does a batch cost the client and the broker?

## 33. The batch format, and when a batch is cut

### One copy

Servers filter by a table of each message's topic and routing number. With that table in front, the sender does not know where
the bodies start until the batch is complete, and must copy them again or send several buffers. So the tables follow the
bodies. One 100-byte message makes a batch of 160 bytes.

Each message also has its own checksum, so that a filtered read is checked end to end. The sender therefore passes over its
bytes twice. A broker passes once, and its segment's record reuses that result.

One publisher alone had 1.5 GB/s acknowledged with 1.5 client cores, on tmpfs, with no reader, on a machine that other work kept
at a load of 42 (`bench/main-job --publishers 1 --readers 0 --data /dev/shm --seconds 4 --warmup 3`, d0bb297, one run).

### No linger

A fixed linger adds its length to every quiet publisher's wait. Allowing only a few batches in flight makes the end of a burst
wait a whole round trip. Instead, a publisher with two or more batches on their way spaces unfilled ones an eighth of a round
trip apart. The other two rules were rejected on paper, not measured.

### Tiny batches

A profile of 40,000 publishers with one 100-byte message in each batch had no single hot spot. The largest parts were the
search for an outcome's batch, and pooled buffers that one thread takes and another frees. Batches up to 512 bytes now go on
the heap, and the search starts from a guess.

| Client | CPU for each batch, bench included, four alternating runs |
| --- | --- |
| c0a886b | 9.1 to 10.0 µs |
| c0bf3ae | 7.6 to 7.8 µs |

The command was `weft bench --publishers 40000 --size 100 --batch 1 --readers 0 --in-flight 12MiB --seconds 4 --warmup 4`. The
machine's load was 51 to 70 on 32 cores, so the rates, 260,000 to 580,000 batches/s, say little.

## 73. The cost of a batch

**Problem.** 40,000 publishers with one 100-byte message in each batch should reach 2 M batches/s. The best was 577,000.
The profile had no hot method. Its top frames were getters such as `Batch.isSettled` and `Window.get`, so they were cache
misses: a batch touches some twenty objects of its publisher, each found through the last, on two threads.

**Method.** Other work kept the machine at a load of 40 to 230 on 32 cores, so rates mean little. The figures are CPU time
for each batch from `/proc/*/task/*/schedstat`, over 5 s of
`weft bench --publishers 40000 --size 100 --batch 1 --in-flight 96MiB` on five nodes on tmpfs. A fixed modest rate was tried
first and dropped: at 200,000/s the same code cost a client loop 8 to 12 µs, mostly in wake-ups, and more when the machine
was quieter. The steps are single runs.

| Step | Client loops, µs | Generator and reader, µs | Held |
| --- | --- | --- | --- |
| f656ba3, with 48 MiB in flight | 4.8 | 3.8 | 42% |
| Publishers are handed over in one queue, and read ahead in runs of 32. So are the generator's. 48 MiB | 3.8 | 2.8 | 31% |
| Far deadlines share timers, the reader reads ahead, and the ring has 16,384 slots | 3.1 | 2.5 | 49% |
| Small batches stay with a broker for a run on a crowded link | 2.6 | 2.3 | 18% |

The benchmark then got a client loop for each 5,000 publishers, so eight in place of four. Old and new clients alternately,
on the new servers, at a load of 110 to 160:

| Client | Batches/s | Client loops, µs | Generator and reader, µs | Brokers, µs | Shards, µs | Held |
| --- | --- | --- | --- | --- | --- | --- |
| f656ba3 | 105,000 and 230,000 | 5.3, 4.9 | 3.6, 3.3 | 3.3, 2.8 | 2.4, 1.8 | 40%, 33% |
| New | 423,000 and 488,000 | 3.5, 3.8 | 2.1, 2.3 | 3.0, 3.6 | 1.5, 1.7 | 18%, 16% |

Some of that rate is only a larger share of a crowded machine, from having more threads.

The highest rate seen was 923,000/s acknowledged and 914,000/s delivered, at a load of 54. **The target was not shown.**

**The ring.** By entry 30's arithmetic, 4,096 slots need acknowledgements within 15 ms, so the default is now 16,384. The
bound in bytes is unchanged. The two were not compared on a quiet machine.

**Holds.** A held batch costs a second report, a parked slot and a second round of misses. Taking brokers in turn for every
batch held nearly half. Staying for 64 KiB still uses three brokers or more, and leaves 64 KiB batches as they were. It applies only on
a crowded link. The cost is that this workload now exercises the holds less, and `weft bench ordering` is their measure.

**Wrong guesses.**

- Reading ahead the oldest batch for each report missed the point. With deep windows, the reported batch and the one after
  it are the cold ones.
- Huge pages and the parallel collector showed no gain in the client at 200,000/s, and the latter paused for 82 ms in 5 s
  against 15 to 40.
- `Ring.find` was a quarter of a broker's lane, but reading slots ahead gave nothing above the noise: 2.2 to 3.6 µs with it,
  and 2.8 without. It was taken out.

**Left.** G1's refinement threads take 1.1 to 1.6 µs a batch in the client, since each batch is stored into old objects.
`-XX:-G1UseAdaptiveConcRefinement -XX:G1ConcRefinementGreenZone=4000` removed that in one run.

**Own connections.** 5,000 publishers at 30,000/s, at a load of 150, got next to no acknowledgements for 5 to 6 s while 15,000
connections opened, before these changes and after. A reader in the same client got almost nothing for the whole run. The
likely cause is turns that outlast its patience, since the loops waited six or seven times as long for a core as they ran.
`bench/own-connections` reads in a process of its own. It has been run only at a small size.

## 78. One publisher's loop, and thousands of connections

Runs are on tmpfs, on a 32-vCPU machine of their own, one each, old and new in turn.

### One publisher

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

### Own connections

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

## 79. Tiny batches again, and what holds a closed loop

Runs are on tmpfs, on 32-vCPU machines of their own, and single. Compare only within a table.

### 2 M batches a second

`weft bench --publishers 40000 --size 100 --batch 1`, for 5 to 7 s after 15 to 18.

| Commit | Batches/s | Ack p50 / p99 ms | Client loops, µs | Brokers, µs | What changed |
| --- | --- | --- | --- | --- | --- |
| 40f8c18 | 1,408,000 | 29 / 386 | 4.2 | 2.5 | Nothing: entry 73's 914,000 was a crowded machine |
| ce9a81a | 1,402,000 | 23 / 235 | 4.5 | 2.0 | Slots taken in turn and read ahead. The shard's table |

`Ring.find` fell from 19% of a lane to 1%, which entry 73 had failed to get by reading ahead alone. The rate did not move,
since the limit was in the client. There a loop took its outbox's lock four times for a batch, and now takes it twice. It
lowers the shared count of buffered bytes once in a turn. The benchmark has six generating threads for so many publishers, in
place of four. These were measured only together, and with others' changes to reading.

| 8681b02, on another host | Batches/s | Ack p50 / p99 ms | Client loops, µs | Servers and client, cores |
| --- | --- | --- | --- | --- |
| Defaults, with 96 MiB in flight | 1,996,000 | 18 / 66 | 3.0 | 10.2 and 10.5 |
| `--in-flight 32MiB`, after only 7 s | 1,330,000 | 16 / 39 | 3.9 | 9.1 and 9.1 |
| `--in-flight 48MiB`, `lanes=2` | 1,579,000 | 17 / 56 | 3.4 | 13.0 and 9.1 |

**A wrong guess:** that less in flight would keep batches in the cache. It only makes each turn smaller. At the top one of the
benchmark's threads is 94% busy and delivery trails by 37 ms, so the one reader is likely the next limit. The hottest publisher is
near another: its 180,000 batches a second fit a window of 4,096 only while an acknowledgement takes under 23 ms.

### The main job

It stopped at 2.0 M messages/s with no thread saturated, so we looked for a window that was too small. At 8681b02, for 4 s each:

| Flags | Thousand/s | Ack p50 ms | Busiest broker lane | Servers and client, cores |
| --- | --- | --- | --- | --- |
| `--in-flight 32MiB` | 1,532 | 18 | 74% | 12.3 and 5.0 |
| None, so 96 MiB | 1,917 | 45 | 80% | 14.3 and 5.7 |
| `--in-flight 256MiB` | 2,001 | 92 | 83% | 14.2 and 6.4 |
| `--readers 0` | 2,129 | 42 | 87% | 12.1 and 3.7 |
| `lanes=2` | 2,064 | 43 | 58% | 18.0 and 6.1 |

It is no window of the client's. A node's one lane is nearly full, mostly with the kernel's copies, and a second lane costs four
more cores for 8%. Little is left to remove in the client: its checksums and the benchmark's own making and checking of
payloads took 1.2 of 14.6 cores in a profile at 1 GB/s. Most of that looks like the first touch of cold buffers, which the next user
of them would pay instead.

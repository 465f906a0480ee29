# Tail reads: index first, or bytes first

**Problem.** Delivery p99 trailed ack p99 by 5 to 13 ms at high rates, and the aim is 5. A reader learnt a batch's place
when it was ordered, and only then fetched it. So a round trip, two thread hops on each of five brokers and the transfer all
came after the acknowledgement, and a window waits for the slowest of its fetches.

**The other way.** A broker sends readers the same buffers that it sends to its replicas. They wait in the reader until the
index names them. The order still comes only from the index, and what is missing is fetched.

## First try

A prototype sent from the broker's own lane and kept one table entry for each record. One cluster on tmpfs, 16 cores, with
the reader's side switched on and off in turn: `weft bench --warmup 5 --seconds 4` with the flags below. Builds were running on
the same cores, which makes every hop dearer and so flatters pushing. Times are p50 / p99 in ms, and every run is listed.

| Load | Way | Ack | Delivery | Cores, servers + client |
| --- | --- | --- | --- | --- |
| `--rate 500000` | Fetch | 4.7 / 15.1, 4.6 / 12.3, 4.1 / 18.4 | 6.8 / 25.5, 6.6 / 36.8, 5.5 / 32.3 | 9.8 + 2.1, 9.5 + 2.3, 9.1 + 2.3 |
| | Push | 5.6 / 20.4, 4.9 / 18.3 | 6.2 / 21.0, 5.3 / 18.4 | 8.6 + 2.3, 9.5 + 2.4 |
| `--rate 250000 --readers 5 --read group` | Fetch | 4.8 / 15.4, 13.8 / 35.6 | 6.4 / 21.1, 20.2 / 50.0 | 7.9 + 3.0, 6.0 + 2.4 |
| | Push | 4.6 / 14.9, 10.9 / 27.7 | 4.9 / 15.3, 11.6 / 29.3 | 7.2 + 2.7, 5.8 + 2.4 |

I had expected pushing to save one round trip and to cost processor time, and was ready to file it as the loser. It closed the
gap, at no cost that these runs could show. But the main job's median ack looked most of a millisecond worse, so in the
product (321e58b) the lane only hands a reference to a fetch loop. The reader keeps runs of records, not single ones.

## As built

At 09c3169, on a 32-core machine of its own, on tmpfs, one run each. `push.readers=0` is fetching alone.

| Load | Way | Ack | Delivery | Gap at p99 |
| --- | --- | --- | --- | --- |
| `bench/reads --steps groups`: five groups at 589,000/s, half of that run's peak | Fetch | 6.4 / 33.8 | 9.4 / 52.9 | 19.1 |
| The same at 513,000/s | Push | 6.7 / 22.6 | 7.2 / 25.0 | 2.4 |
| `bench/main-job --publishers 40000 --size 100 --batch 1 --rate 900000` | Fetch | 14.8 / 99.2 | 24.3 / 156.2 | 57.0 |
| | Push | 11.3 / 36.9 | 15.9 / 46.9 | 10.0 |

The peak with five groups was 6.0 GB/s fetching and 5.2 pushing. The host kept the second run waiting twice as much, so that
may be noise, but it is not shown to be.

**Choice.** Push, for up to eight readers a broker. History, further readers and anything dropped still need fetching, so the
losing design is the product with `push.readers=0`, and [fetch-only.patch](alternatives/fetch-only.patch) takes the rest out.

**Cost.** A pushed byte is copied into the socket, where a fetched one goes by `sendfile`. A reader holds up to half its buffer
more, and has one more connection to each broker. Bytes that are never ordered are sent for nothing. Relays and filtered
readers do not gain, since a stripe is known only by its positions.

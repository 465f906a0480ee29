# A second look at forgetting and searching

A review of entries [110](110-forgetting-without-a-clock.md) and [111](111-groups-that-skipped-or-stayed.md) found five faults.
Each has a test that failed before its fix. The options were judged on paper.

## Producers that were ended while there was room

Above a tenth of `shard.names` a shard forgot any name that was a day old, in whichever bucket it came to first. So a weekly job
that stamps records with their event time was ended, with nine tenths of the room free.

| Option | Why not |
| --- | --- |
| Forget only when nearly full | Every cluster with short-lived producers would checkpoint a full table, every 10 s |
| Have the listener keep its producers' names alive | Clients close idle connections after minutes |
| Sort a shard's names by stamp | Work across buckets, in the shard's thread |
| A grace of 24 days at a tenth, which falls to none at half | Chosen. The table settles where only the oldest go |

It costs checkpoints of up to 50,000 names where they had 10,000. The refusal itself stays: with bounded memory, the other
answer is to store a retry twice.

One in 64 names from before the upgrade has a nonce that reads as a stamp. Half of those lie in the future and keep their names,
which takes under 1% of the room. That stays too.

## The log was read once for every partition and every earlier time

A listener now keeps the latest timestamp of each 131,072 positions that it reads, for consumers too, and a search passes over
the stretches that are too early. One late timestamp costs only its own stretch. The marks for each partition stay, since they
let a search advance when another topic is stamped ahead throughout.

Behind 3 GB on tmpfs and on shared cores, `kcat -Q` took 3.5 s. Three more, for other topics and earlier times, took 0.1 to 0.2 s.

What a listener has not read since it started must still be read once. An index that outlives it needs the brokers to
put timestamps into descriptors, which changes every stored epoch. A default for `kafka.timestamp.lead` would skip records
silently, and an hour of a busy log is too much to read anyway.

With no bound, the lead was taken as 292 years. So a search for a timestamp in microseconds started at the end, and found nothing.

## Groups

- A reset removed the marks of dropped topics. A group that was reset, went on without the topic and then took it back skipped
  messages with no error. A reset now moves the marks.
- A program that took a Kafka group over with `commitOffsets` was fenced at every sweep, and lost its offsets after a week.
  A sweep now notes the sum of the offsets, and a later one leaves the group alone if that has changed.

`weft groups reset` on a Kafka group printed a position and moved nothing, and the group never expired after that. It now refuses.

# Who serves a stripe, and how many are under way

Both problems were found [on separate machines](66-separate-machines.md). The changes (d09c914) were checked in the simulator,
whose links have a delay but no limit, and on one machine.

## A slow log with many readers

**Problem.** One relay served a stripe to its whole ring. At 15,600 messages a second a stripe lasts 262 ms, and with 24 busy
relays one of them then had seconds of work while the rest stood idle. The median delivery took 2,976 ms, against 173 with rings
of one. But rings of one make every relay take in the whole log, which a fast log forbids. No fixed size suits both.

| Option | Verdict |
| --- | --- |
| Smaller stripes | Measured there: worse |
| The root sizes the rings from the log's rate | Not built. It needs agreement and damping, and is wrong for a mix of full and filtered readers |
| A crowded relay sends readers on | Not built. It needs a count across loops and a new answer |
| Each reader picks a place in the stripe's ranking | Built. No message changes |

A reader that takes a share of the log proves that one link can carry that share. So it spreads over that share of its ring,
and over less as stripes pass faster than 100 ms. Relays used to pull from lower ids, which cannot mix with pulling by rank
inside a ring: two nodes with different views could wait for each other for good. So all relays now form one tree for each
stripe, by rank alone, on which any two nodes agree.

In `FeedTest`, six relays share 60 readers of one slow stripe while the brokers send it once. For a replay, or for readers of
one topic in a hundred, the relays together pull under 1.2 times the log.

**Cost.** A reader of a slow log passes through one or two more relays. A relay may connect to any other.

## Filtered readers of a fast log

**Problem.** With 48 brokers, 300 groups of one topic each fell behind at 640,000 messages a second. Whatever stopped that run,
the design had a ceiling: 64 stripes of 4,096 under way, at the 190 ms seen there, are 1.4 M positions a second on any number of
machines.

**Choice.** Four stripes for each server. In `FeedTest`, with 48 servers, a round trip of 120 ms and 1,100 stripes a second,
the reader ends 26,841 positions behind of 40,000 with the old limit, and 2,478 with the new. More open pulls would have meant more
heartbeats, so a session now gets ten a second and a pull one. A range with nothing wanted no longer gets a frame of its own,
and the filter no longer checks the rows of every batch for every reader, which was a fifth of a broker's feed thread.

**Failed.** Ending a selection exactly at the pull's credit, to bound so many pulls, made a filtered replay in the simulator take
4.7 s, several times as long: a stripe just above its credit waits a round trip. A pull may now overdraw by 128 KiB. An attempt to
reproduce the whole case with 16 brokers on 16 cores mostly measured the compilers.

**Not changed.** Without relays a filtered byte crosses brokers' links twice, so brokers move eight bytes for each one published
where six would do. Two designs avoid that, and neither was built:

- Every broker filters its own batches for every reader. Each must then tell each reader how far it has got, many times a second:
  720,000 frames a second for 48 brokers and 300 readers at 20 ms, whatever the rate, and more with every broker.
- The index names each batch's topic. That changes a stored format, and helps neither mixed batches nor shares of the keys.

Relays take the second crossing off the brokers.

# Why did a starved client stay behind?

## The problem

On [48 brokers](forty-eight-brokers.md), one client machine fell behind for three minutes, and 123,776 of its messages timed out. A bare round trip from it took 70 to 90 ms, so the queue was on its own link.
In the first minute it published about 45% of its load. Five other clients had such spells of 4 to 23 s. They coincide with all but the two shortest disturbances of that run.
These machines spend processor time on each packet, in either direction. So a client that sends more packets when it is behind can stay behind.

## Reproducing it

**We guessed resends, and were wrong.** A simulated client behind a link cut to 12 to 40% resent next to nothing, with or without pauses of its threads, and drained at the link's rate.
That link serves its connections in turn and drops nothing, so small packets delay little.

Real TCP showed it. `bench/starved` puts a client behind one queue for both directions, which charges 4,000 bytes for each packet. With 1,600 publishers and ten slow seconds, the wait was still growing 24 s later,
and messages timed out. A batch took 23 packets, where it took 15 before. Counting frames by their callers found four causes.

| Cause | Fix | That fix alone, in `StarvedClientTest`, over three seeds |
| --- | --- | --- |
| A broker said every 10 ms that a frame was still arriving | It says so once, and then every 125 ms. The client waits for that without pings | From about 4 such frames for a batch to 0.8 |
| A publisher that waited for its own link dialled further brokers. More connections also thin out idle credit, so more batches must ask for it | It dials only a broker whose upload window has room | From about 300 new connections to under 50 |
| The reader fetched a push that was 100 ms late, or at once if its segment had been quiet for that long. It also asked for pushes again while it was behind | The wait doubles whenever the push beats the fetch, segments are remembered for 2 s, and pushes begin only when it keeps up | From 1.10 downloads of a byte to 1.03 |
| Idle connections that were opened together all sent their keepalives after 20 s. For one second the link carried 5,000 packets and no batches | Each takes a time between 15 and 27 s | The simulator has no keepalives, and this was not measured alone |

## The result

Three runs of `bench/starved` each, side by side on a busy machine, with the nodes held to the first compiler. 14,128 messages a second are offered. At nine packets for a batch, the link would carry about 22,600.

| Build | While the link is cut, a second | Afterwards | Behind for, s | Slowest ack, s |
| --- | --- | --- | --- | --- |
| 516c06e5 | 4,437, 4,981, 4,160 | 17,704, 16,829, 17,805 | 16, over 22, 15 | 10.1, 14.3, 10.9 |
| With all four | 5,792, 6,272, 5,941 | 20,376, 18,949, 20,248 | 8, 12, 8 | 7.3, 9.4, 7.2 |

That is 84 to 90% of the link, where the aim is 90%. How much of the three minutes was the host's own doing is still not known.

## What it costs

- A broker that freezes just after a slow upload is left after 200 ms, where it took 20 to 150.
- A reader whose link was lately full can wait up to a second for the push of a broker that has frozen. That wait halves every 2 s.
- A push that a broker has left out costs 100 ms more often, since quiet segments are remembered.

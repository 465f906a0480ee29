# Leaving a slow relay or index server

**The problem.** A reader left an index server only when it was silent, so 30 ms on that link stayed in every delivery. It left
a relay after a second of blocking, and came back after 5 s whatever had changed.

**Choice.** Echoes, compared with another server's. A slow client slows both, and so
accuses nobody. Following two index servers at once would measure the whole path, but doubles the entries. It was not built.

`SlowSourceTest` asks that the delivery p99 be within 1.5 times its usual from one second after the fault, for four seconds.

| Fault, in the simulator | Index server | Relay |
| --- | --- | --- |
| 30 ms of delay | Holds | Holds |
| A processor that runs 10 ms in 50 | Holds | Holds |
| A capped link | Holds | Holds |
| 2% loss | Holds | **Missed**: stalls of 150 ms go on. Too few echoes are lost to tell |

## What went wrong

| Attempt | Result |
| --- | --- |
| Only readers probe | The p99 stayed at 133 ms. The other relays still pulled their stripes through the slow one |
| Each of a relay's loops probes for itself, and avoids it for new pulls | Each loop met the fault anew, and pulls of future stripes were open already. Now one loop probes, and all fail their pulls |
| Echoes in place of `Laggard` | `ManyRelaysTest` counted 1,745 frames a second against its bound of 1,600. Its relays are slow only at fetching, which an echo does not see. Both rules stay. That count is noisy: with both it was 1,630 on one commit and 1,357 on a later one |
| Echoes to relays on the data connection | They wait behind the reader's own stripe, so on a full link the relay at work always seems slow. This was reasoned, after a run on separate machines loaded two relays three to one. They now have their own connection |
| Forgetting a relay that has left the plan | A capped relay stalled its readers for 1.2 s: it left the plan while they still had pulls there |
| Probing a suspect every 50 to 100 ms | With the connection of its own, `FeedTest`'s slow relay stalled a reader for 533 ms, against a bound of 500. An undecided suspect is now probed twice as often |
| Moving only the entries | Stalls of 30 to 40 ms remained. Questions about places still went to the starved server, which answered just within their 40 ms |

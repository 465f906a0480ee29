# Of several readers that were behind, some stood still for 15 s

**Found by** `OverloadedReadersTest.readersThatAreBehindCatchUpThoughTheDisksAreNoisy`, which failed when other changes shifted its timing.

**How it showed.** Eight readers replay while each disk stalls for 40 ms four times a second. Single readers got nothing for up to 15 s while others reached the tail.

**Cause.** There were two. Sessions raced for the node's `BackgroundBudget`: whichever asked first after a debt was paid made the next one, and the same could win each time.
And each stall halved the readers' rate, which an average of the delays does not tell from harm that they do. Their floor is enough for one reader, so eight caught up only by luck.

**Fix.** Sessions take turns, in the order in which they asked (`BackgroundBudget.Turn`). A turn is paid for when it comes, so a session that has stopped reading costs the others one turn, and one that has closed costs nothing.
Once readers have been catching up for 10 s, a delay that kept coming back while they were held down no longer halves their rate (`RecurringDelay`). A longer delay still does. Both change only when bytes are sent.

| That scenario, seeds 1 to 8 | Until all had caught up, of 40 s allowed | Longest wait of a reader |
| --- | --- | --- |
| Before | 17 to 30 s | 15 s |
| Turns alone | 14 to 51 s | 16 s, and at most 7 s on six seeds |
| An earlier form of the rule on noise, alone | 16 to 28 s | 14 s |
| Both | 13 to 17 s | 7 s |
| Both, seeds 1 to 24 | 13 to 20 s | 9 s |

**Test.** That one, unchanged, `CatchUpQueueTest.sessionsTakeTurns` and `BackgroundBudgetTest.norReadersWhoStillYieldToTheDelayThatTheyCause`.

**Cost.** After 10 s, readers can take three times their floor though publishers feel it, and more while that adds no more than 2.5 times as much delay.

**Left.** A reader takes a replica that holds its fetch for a silent one, and asks the others too. Near the floor, copies that come too late use much of the budget, and a reader gets its messages in steps of seconds.

**Tried and failed.** Turns alone share out a floor on which nobody gains, whereas the race let one reader after another escape. Watching for noise only below 1.5 times the floor missed the stalls, since the rate grows past that between two of them.

# Where does a reader go that loses ground?

## The problem

At 48 brokers, readers on 7 of 75 clients fell out of retention while other relays had room. [Six relays show it](bugs/read-readers-never-leave-full-relays.md), [also on equal links](bugs/read-top-relay-overloads-on-equal-links.md).
The advice assumed 256 MB/s for each head, and gave each relay as many readers of the whole log. A reader moved only after three calm seconds, which a full link never has.

## The choice

[The internals](../docs/internals/relays.md#full-servers) have the rule. Readers measure, and one adviser for each ring decides.

| Option | Why, or why not |
| --- | --- |
| Remove the gates on calm ticks | A tester tried it. A reader passed over one relay a minute, and the advice sent it back |
| Each reader picks another server by itself | All of a full server's readers leave together, and a crowd scatters. Late echoes already did that, and caused the swings below. Not built |
| Each server sheds pulls when its socket is full | A connection buffers 4 MB, which is seconds at these rates. Nor does it know where there is room. Not built |
| The adviser books moves against what full servers served | Chosen. It already sees every reader and crowd, and needs nothing new of the heads |

Weights still spread the work while all keep up: 32 readers are worth another head. That is no longer taken for a capacity.

## What each step gained

The figures are the last reader's lag, as the links shrink at once to 1.5 times the need. Each is one run, simulated unless it says otherwise.

| What went wrong | Change | Before, and after |
| --- | --- | --- |
| Evening the load out put crowds back on weak relays | After a server was full, those who keep up move only to room that has been seen | 4 s again after 24 s, and never again. The test's rate was raised with it |
| Relays below a weak top tried one weak relay after another | Those near the top go to the brokers | Over 2 s for 18 s, and for 9 |
| A strong relay that waited for its parent was measured as tiny | Only a queue on the way measures a link | No gain by itself |
| Readers far behind hopped among relays that could just carry one | Room is 1.5 times the need, and the most spare bytes win | 7.9 s after 23 s, and level after 11 |
| Cancelled frames kept a weak link busy for 7 s, so nobody could move there | The connection is closed | Over 2 s for 11 s, and for 7 |
| Late echoes emptied a busy relay again 10 s after each relief | Advice is firm for five minutes | 188 moves in 30 s, and 58 |
| Real TCP gave one reader 0.1 and its neighbour 3 times its need. A full relay refused echoes for its losses, so nobody went there | Rates over two rounds, a pause after a verdict, and a refusal counts as an answer | Real, on equal links: 5.9 s after 10 s, and 0.2 |

**Wrong guesses.** That a majority of a full server's readers would complain: with fair shares those at the tail are well, and only the late ones are not. That three fruitless moves show a reader's own limit: they muted readers in the middle of the search, so only moves that leave the rate as it was count.

## As real processes

One run each, of forerunners of this code, on four cores. 24 readers need 24 MB/s. In 0.6 they fell 50 s behind, or out of retention.

| Relays' links, MB/s | Readers | The worst lag, s | Under 2 s from |
| --- | --- | --- | --- |
| Six of 7 | The whole log | 1.8 | The start |
| Three of 1.5, three of 12 | The whole log | 4.1 | 7 s |
| Six from 1.5 to 12, with short queues | Four topics | 3.9 | 12 s, which misses the target of 10 |

**Not measured:** the final code as real processes, more than eight uneven relays, links that keep varying, and readers or advisers of 0.6 beside it. `bench/uneven --relay-links` is meant for the first two, and has not been run.

## What it costs

- Each loop with subscribers asks for the log's end once a second for each, and twice while one is behind, but at most once in 50 ms. It was once in 3.5 s. The question reaches the root.
- While advice is firm, readers bear a relay that is merely far or lossy until they are a quarter of a second behind.
- Below a weak top, up to four relays and one more for each broker read the whole log from the brokers. It was six streams in all with six relays.
- Echoes still judge a server that is slow alone. `SlowSourceTest` has readers leave one that adds 30 ms, which loses no ground.

## What stands in the way

A server's size shows only once it is full, and each such discovery costs its readers about a second. A reader that meets three weak servers in a row is 3 to 4 s behind before it gains.
[Zones' advisers do not see each other's readers](bugs/members-settle-slowly-across-zones.md). Readers that fetch directly are not placed at all.

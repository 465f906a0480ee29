# How does Weft notice a link that passes pings, but not work?

## The problem

Only voters measured links, and only with tiny pings. So a leader or a shard's owner kept its role while no broker reached it, or while it got no full-sized packet.

## Options

| Option | Result |
| --- | --- |
| Pad every ping | Not built. It costs bandwidth all the time, and three watchers do not cover the links from all brokers |
| The leader asks brokers to measure in its rounds | Not built. It cannot ask those that it does not reach, and the root would have to store whom to ask before a node is cleared |
| The node whose work stalls tries the link itself, and reports through a voter | Chosen. No stored format changes |

## The choice

A silent shard, an unanswered proposal or request, or a lack of news from the leader raises a suspicion. One echo of 10 kB within `failure.timeout` ends it.

Otherwise the witness asks the suspect again, and the voters too. Each voter echoes only after the suspect has answered a small call of its own. The link is broken if the suspect
takes over four times as long as a majority of the voters, plus the timeout. A dead, paused or overloaded suspect delays the voters' echoes, and so does a fault of the witness. Neither is reported.

The witness repeats its trial and its report until the link works. A report lapses by itself, and a new leader has it again within a second. In a large cluster the witnesses take turns.

## Measured

`BrokenLinksTest` with `-Dweft.seeds=9` cuts, thins or limits the packet size of 14 kinds of link, in three layouts, each way and both. Three of the 378 cases
showed [another bug](bugs/order-leader-sending-no-large-packets-keeps-lead.md).

## What we got wrong

At first a suspicion that had ended was raised again at once. In an overload of links with 500 kB/s, the echoes then took two fifths of each link. A witness now rests after each acquittal, for up to 2 s after an echo, and that for each voter after a trial.

## The cost

One broken link between a sound broker and the leader moves the lead, and takes a place on the list of slow nodes. Reports are passed on only once the cluster has format 5.

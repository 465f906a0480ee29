# What gets a stuck group going again?

## The problem

A trial of release 0.5 as a pool of workers lost nothing, but could not be run. A worker that hung kept its keys, and its standbys did 0 of 900 jobs in seven minutes. Members were random ids, so
nobody could tell which process to end. One poison message crashed workers 235 times in a minute while the page said "healthy". The only way past it was a reset, which raised the lag from 2,340 to 19,989.

## A member that hangs

| Option | Verdict |
| --- | --- |
| The client leaves by itself after the timeout, as Kafka's does | A lone slow member would lose its work for nobody's gain, and vanish from the description just when an operator looks for it |
| The shard times a member by its commits | It would cover 0.5's clients. But a member of a quiet topic commits nothing, and neither does one that stores its own positions |
| A recorded state "hung", which the balancer passes over | It needs a new record, a new rule in every replay, and a way back |
| **Heartbeats say that the member is hung, and the shard drops it once another could take over** | Chosen. It is the old record of a leave, so it works during an upgrade, and an eviction is the same |

Names and times are not recorded. A heartbeat brings them back within 250 ms of a failover, and costs about 40 bytes more for that.

**What counts as a poll.** The first idea was the time between calls of `poll`. But `weft read` hangs *inside* a poll, in its handler, and a poll that waits an hour for messages is healthy. So waiting counts, and so does each
message that a handler is shown. A commit counts if it differs from the last, which spares a program of 0.5 that works through a large poll and commits as it goes. An event loop polls only when it is woken, so the heartbeat wakes it once it has been idle for a second.

**A wrong guess.** Every dropped member was at first made to wait for a poll before it joined again. Two fault tests showed that programs can see the difference after a mere pause. Now only a member waits that was dropped while its lease held.

## Counting deliveries

A crashed member cannot say what it had been handed. The options were weighed against one loop: set a message aside once its count is 3, and commit after each poll.

| Option | Verdict |
| --- | --- |
| Count, for each slot, the owners since its last commit | Free, but all of a backlog gets the poison message's count, and the loop sets it all aside |
| Heartbeats report what has been handed over | A poison message kills its worker long before the next heartbeat |
| Take a crash as one delivery of all up to the log's end, and count exactly only after one | On by default at no cost to a healthy group. But fresh messages are reported as repeats, and after two crashes a member that never asked for counts crawls through its backlog |
| **The member has each poll counted before it returns** | Chosen. It is exact, and costs a round trip for each poll, so it is an option |

A count for each poll would still rise for all that come with the poison message. So a message that has come twice comes alone. Doing that from the first repeat would make every ordinary crash cost two round trips for each uncommitted message.

The window is of positions, since the reader cannot see ahead without expanding batches. A limit of *n* messages is therefore a limit of *n* positions. A wider window would count messages that the poll does not return.

Counting doubles the round trips of a loop that commits after each poll, and so halves its rate. These are messages of 200 bytes a second, for one member and three nodes on four cores of an overloaded machine, in one run each. Only the ratios mean anything.

| Limit of a poll | Not counting | Counting |
| --- | --- | --- |
| None | 467,000 | 260,000 |
| 100 | 8,700 | 4,600 |
| 1 | 104 | 45 |

## Skipping

Moving the slot's commit past the message would pass the slot's earlier uncommitted messages too. So the group records the one position, and members leave it out. The shard does not know the message's slot, and keeps the position until all slots are past it.
A position beyond the log's end is refused, since a typing mistake would drop a message that nobody has seen. A recovery that gives positions out again drops the skips among them.

## Showing it

The old alert needed a lag of a million messages, which a stuck queue of jobs never reaches. The age of the oldest unread message suits every rate.

| Source of the age | Verdict |
| --- | --- |
| When the committed position was ordered | One lookup, but a group of a quiet topic looks days behind at each new message |
| The message's timestamp | The publisher chooses it, and a replay of old data would raise alarms |
| Reading the message | It takes the right to read, and moves data for each scrape |
| **The topic index finds the first message of the group's topics and slots, and its epoch has the time** | Chosen. The index's search by time needed only to heed slots |

It is sought only for bookmarks with a lag, and only for a second, after which lags are answered without it. The reason comes from soft state in the shard, so a failover starts its counts afresh.
The age is the difference of two machines' clocks: the root leader's, and that of the node that answers.

## The page

A group that is behind has a badge and a notice of its own, so that the cluster's badge still tells of the cluster. A click opens the group.

It also shows the message itself, and browses a topic. Both needed an answer to the API's refusal of every request that a web page makes.

| Option | Verdict |
| --- | --- |
| A path of the page's own for messages | The page's paths have no guard against other pages, and rights, quotas and memory would be checked in a second place |
| Pass whatever the browser calls `same-origin` | Without TLS, a site that points its name at a node is the same origin |
| A secret in the page, sent back with each read | That site could read the secret too |
| **Pass a `same-origin` GET without a group, if it came over TLS or names an address or `localhost`** | Chosen. The certificate or the address shows that the origin is the node's, and the node serves no page but its own |

The read is the watcher's own, so its rights and quota hold. No page can publish or join a group, not even the node's.

## Limits, as of 0.6

- Each message that a handler is shown counts as a poll. For the count of deliveries, a poll with a handler has had a message even if the handler failed before it got there.
- With `countDeliveries`, a poll for at most *n* messages covers at most *n* positions of the log, so a small limit is slow if most of those are not the member's.
- A commit past a message forgets its count, and so do a reset and a change of topics.
- Members hear of a skip within a quarter of a second. It holds until the group has committed past it or is reset, for up to 1,024 messages at once.
- Clients of release 0.5 have no name and no `pollTimeout`, and come back after an eviction even if they hang.

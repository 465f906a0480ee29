# Slow leaders and broken links

## The problem

A leader or a shard's owner was replaced only when it fell silent. One that was slow set the tail for as long as that lasted, and a leader
that reached a majority but not everybody could stall publishers for seconds.

## Options

| Option | Result |
| --- | --- |
| The leader hands over when its commits are slow | Not built. It cannot tell its own fault from a busy machine or slow disks everywhere, so the lead would circle |
| Time the watchers' pings | Not built. At 20 a second, 2% loss shows less than once a second |
| Cheap suspicion at the leader, and then all voters measure each other for 300 ms | Chosen. The same round shows which links are broken |
| Standbys on the likely successor | Not built, and not measured. Four standbys take over side by side, and a slow successor would hold all shards |

## Slow nodes

`SlowNodeTest` with `-Dweft.seeds=4`, 1,000 batches a second, on a leader with all shards, a leader with one, and an owner. The ack p99
from one second in, in simulated ms, is usually 4.4 to 5.8. "Before" is one seed for each victim.

| | Disk | 30 ms | 2% loss | 200 kB/s | A fifth of the time running |
| --- | --- | --- | --- | --- | --- |
| Before | 5.2 to 5.5 | 67 to 98 | 10 to 23 | 5.2 to 740 | 22 to 23 |
| After, worst of 12 | 5.7 | 5.6 | 5.7 | 5.7 | 5.8 |

On separate two-core machines (`bench/machines`, 5 voters that are sequencers, 4 brokers, 30,000 messages/s, one run each), with the fault on the
leader. These are the ack p99 of single seconds, in ms. A usual second has 34, and they vary from 21 to 56.

| Fault | `2a076a4` | `17180cd` |
| --- | --- | --- |
| 30 ms of delay | 118 to 173, for as long as it lasts | A new leader after 0.6 s. Then 311, 132, 165, 87, and 22 to 54 from there on |
| 2% loss | Four of 13 seconds at 120 to 244 | A new leader after 0.5 s. 173 in that second, then 24 to 65 |
| 16 busy loops | 34 to 68 | 34 to 61 against 25 just before, and no hand-over |
| 50 disk operations a second | 24 to 35 | 30 to 50, and no hand-over |

So the aim of 1.5 times from one second in was missed there. After the delay the tail took 4 s to settle. We guess at cold code in the new owners, and then
again when the shards gather on the new leader 2 s later, but did not profile it. The busy loops stayed under the 5 ms that count as noise.
A capped link and a slow owner were only simulated.

## Stalls

`StallTest`, the worst of 30 seeds in simulated ms. The publisher's and the writer's own changes fall between these columns too.

| | Before | After |
| --- | --- | --- |
| Kill, pause | 25, 145 | 28, 150 |
| A minority, cut both ways or mute | 728 | 726 |
| A deaf minority | 1,002 | 851 |
| One node misses half or more of the others | 576 | 522 |
| Random links of a minority, each way | 2,715 | 852 |
| One zone of three, on 22 nodes (10 seeds) | Not run | 599 |

- A leader now falls silent when its echoes are overdue. By itself that took a deaf leader with f = 1 from about 580 ms to 245.
- A follower hung on copying an image from the old leader, so that the new one could commit nothing (2,936 ms).
- A standby that was cut off from the leader went cold, and took up to 1 s to take over. It now follows another voter meanwhile.
- A lone witness handed over to a voter that was as badly connected. The round of measuring replaced that rule.
- Links that break between two followers showed only in the watchers' reports, which now start a round.

## What we got wrong

- Committing the finding before handing over took up to 530 ms through a choked link. The successor commits it now.
- A pause that straddled both windows of another node's round made a finding. So did luck among equally lossy links. Now a node must have raised the
  suspicion itself, and its peers count with their worse window.
- On real processes a node that had just started was listed, later won an election, and handed over in the middle of the stall. Now only the leader and
  owners are listed for slowness, and a listed winner waits one timeout.

## The cost

The leader sends 500 pings a second under load, and a round takes up to 20,000 a second among five voters for 300 ms. Until an upgrade has
ended, nothing hands over for being slow or badly connected.

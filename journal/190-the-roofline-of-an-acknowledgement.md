# The roofline of an acknowledgement

## The problem

Twelve nodes used 7.9 cores for 5,000 single messages a second, and an idle acknowledgement took 2.5 ms. Entries [12](12-the-commit-path.md)
and [106](106-wake-ups-and-copies.md) had tuned the steps and gained nothing. This entry counts the steps.

## What a step costs

On a 32-vCPU virtual machine, cores divided by wake-ups give 30 to 35 µs for a thread that only syncs, and 75 to 110 µs for one that reads,
decides and sends. async-profiler 4.6 (`event=cpu`, on a busy machine) shows why. These are shares of the brokers' threads:

| | 100,000 single messages/s | 5,000/s |
| --- | --- | --- |
| Waiting in `epoll`, and being woken | 21% | 21% |
| Sending, which on loopback includes waking the receiver | 21% | 18% |
| Receiving | 11% | 9% |
| `BrokerLane.onBatches`: checks, checksum, ring, copy and summary | 9% | not among the first 70 frames |
| The costliest Java method by itself | 1.4% | 1.4% |

The profile is the same at twenty times the rate. **So the cost is in the number of turns and frames, and not in any message's work.** Nothing in the
broker's own code was worth changing. The root's threads look alike: 28% in system calls, 12% applying entries, and 6% in the codec.

## The count

With f = 2. A sync sleeps about three times. "In a row" is what one idle acknowledgement waits for.

| | Before | Least for this design | Now |
| --- | --- | --- | --- |
| Network hops in a row | 10 | 8 | 8 |
| Syncs in a row | 2 | 2 | 2 |
| Threads woken in a row, without those syncs | 14 | 8 | 8 |
| Frames from a broker for one round of its segment | 2 copies and up to 4 of descriptors | 3 | 3 |
| Frames for an epoch, without answers to brokers | 2 for each slice, and 4 to 8 for Raft | 4 | 4, and 8 ten times a second |
| Syncs for an epoch | 3 to 5 | 3 | 3 |
| Wake-ups for a round of a segment, estimated | 21 | 3 × (1 + 3) + 2 = 14 | 15 |
| Wake-ups for an epoch, estimated | 25 to 40 | 3 × (1 + 3) + 2 = 14 | 17 |

The eight hops are client, broker, replica, broker, leader, follower, leader, broker, client: four round trips. At 80 µs for a hop
and 0.3 ms for a sync that makes 1.25 ms on one machine. At a round trip of 2.5 ms and syncs of 0.45 ms it makes 4.4 round trips.

A pair of rounds costs about 30 wake-ups, or 1.6 ms of CPU, whatever it carries. A message costs at most one more, at its broker. Twelve idle nodes
use 0.45 cores for beats, pings and scrubbing. So 2 cores at 5,000 messages/s pay for about 700 pairs a second in the whole cluster. Twelve writers that each
start a round as soon as the last has ended made 3,700, and the root 1,000. Only fewer writers and fewer rounds can meet it. [191](191-gathering-and-pacing.md) has what was built.

## Not built

| Idea | Why not |
| --- | --- |
| Replicas tell the shard that they have synced | It saves one hop of eight, about 80 µs on one machine. But each replica would read descriptors out of its bytes and send them, the leader would get three frames for one and match them in a table, and the broker would still need the three answers to free its chunk. That adds a fifth to a round's wake-ups, on the one thread that everything shares |
| The one writer of a light load is the leader's node | Two hops fewer. But three disks would take all of a light load for as long as the leader lasts |
| Spinning before a loop sleeps | It trades the scarcer thing, cores, for at most three wake-ups. [90](90-where-the-tail-comes-from.md) measured no gain |
| A thread that runs a sleeping loop's turn in its place | After 191 and the store's journal, no hand-off within a node is left on the path but that to the broker's own copy |

# Failing back

## The problem

After a promotion, the old primary could only be emptied and filled again. That deleted the messages which it alone had, and sent the whole log over the link while the company had one site.

Beyond the last cut the old primary may have any state: messages, commits, names' counts, topics with the same names and other settings, floors, a requested trim, committed transactions, compacted files and Kafka's samples.
It may also lack what the new primary has, since it went on trimming and compacting.

## Options

None but the last was built.

| Option | Why not |
| --- | --- |
| Undo each kind of state back to the last cut | A rule for each part of the root, and a trim cannot be undone |
| A second cluster at the old site, which fetches shared segments from the old primary | It is the safest, and the tail stays readable in place. But it takes twice the disks and nodes, and still copies everything, if locally |
| Copy beside the old state, and swap in one command | The old floors make brokers delete what arrives. The disks need room for both logs, and nodes would stop at a moment that nobody chose |
| Keep the tail in the cluster, as a second log | Its epochs, slices and topics would need a second root |
| **Become a new standby that already has some segments** | Chosen. One rule covers every part, and the first cut, which is compared with the primary in every simulation, does the rest |

The tail goes to a file, which is synced before anything is dropped. It has messages only. The price of the choice is a spell, until the first cut, in which the old site has no log of its own.

## What has to be exact

- **Which segments stay.** Those that both have closed with one id, length, mark and age. The few that were open at the last cut are copied again. Shortening them would save one segment for each writer.
- **Ids.** A promotion used to skip 2^28 ids or go by the clock, and the old primary skips up to 2^27 in each leader term. It now skips 2^44, and failing back is refused if the two have met.
- **Facts.** A cut sets facts and removes none. A trim that was requested on the old primary alone would have trimmed the shared log after the switch back. So the view can now clear a fact.
- **Memory.** Index servers, relays, indexers and Kafka's listeners cache by epoch and position. Each node stops instead of resetting them one by one.
  A voter that returns on an old disk still has the lost epochs in its root, and serves them before it has caught up. So requests for epochs name the count of rewinds. They are new messages, which a cluster that never failed back does not send.
- **Gone is no longer final.** A segment that was dropped may be copied again under its id. A broker does not delete one that a repair has claimed since it asked for its fate.

## Checks

`simulate --failback` passed 70 seeds, with two failbacks in each. On real processes, 1 MB crossed for a log of 566 MB ([more](standby.md#real-processes)). The Spin model does not cover failing back.
No simulation has yet had a stale voter serve its epochs, even with the count ignored, so `RewoundEpochsTest` asks for them directly. The race with a deletion was found by reading, and has no test of its own.

## What failed

- With a voter down, the others stopped and then waited for it, as after any full stop. It is now refused.
- A client that has known a cluster as its primary leaves it when it hears of the promotion, and meets another history. The call took that for its own success.
- `CountsSetBack` was not among the copied facts, so after a switch a name could have resumed past messages that an earlier recovery gave up. It was found by listing the facts to clear.

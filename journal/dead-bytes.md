# What becomes of bytes that never got a position?

## The problem

`retention.bytes` counted a segment's length. Releases 0.4 and 0.5 found that repaired copies and a recovery's substitutes then trim acknowledged messages, and left each out by itself. Independent tests of 0.6 found three more:
[aborted batches](bugs/txn-aborted-bytes-trim-acknowledged.md), [conflicts](bugs/keep-conflicts-trim-acknowledged.md) and [a standby's unfinished copy](bugs/standby-promotion-trims-what-it-had.md).
Leaving them out is half of a fix. With 19 conflicts for each winner, a broker would then hold twenty times its limit.

## Counting

| Option | Verdict |
| --- | --- |
| Subtract at each abort, conflict and repeat | Not built. It is one more special case for each cause, and nobody reports a hedge or a batch whose broker died |
| Let the root add up the slices' entries | Not built. It never opens a slice, and a stored one is not at hand |
| **Each slice says the bytes that it orders in each segment** | Chosen. It is 4 more bytes for each use, beside 12 |

The proposal's array of uses already had a length of its own, which had to equal that of the segments. Twice that length now means that the bytes follow, so the root's log has no second layout.

The special cases of 0.5 and 0.6 stay. A repaired copy, and a segment that only a later commit keeps, hold bytes that did get positions, so the rule does not cover them. And a trim's command checks what is due, so format 6 must be replayed with them.

## Getting the room back

| Option | Verdict |
| --- | --- |
| Give large transactions segments of their own | Not built. It does nothing for conflicts, repeats and small aborts |
| Ask the shard before storing a conditional batch | Not built. It adds a round trip to every call, and calls that compete all pass it |
| Move the live batches to new segments | Not built. Every reader of the index would need a table of moves, as for substitutes, for as long as the log lasts |
| Punch holes into the files | Not built. With batches of 190 bytes and one winner in 20, nearly every block of 4 KiB has a live one. A heavy load also lies in shared extents |
| **Write the copy again without them, and give fillers when they are read** | Chosen. No offset, message or client changes, and each broker acts alone |

Each dead record has a filler of its own, at one to three bytes in the file. One filler for a whole run would be smaller, but a repair takes each run of records from any replica, and needs the same boundaries on all.

A filler looks like a digest's rows, which clients of every release already pass over when a range has gaps.

All replicas thin by the same index, so a mistake would destroy every copy at once. That is why the epochs must add up to the tally, which the shards gave separately, and the kept records must add up to it again.
For the same reason a trimmed batch is never dropped: a backup or a cut that is still being copied may need it. A segment whose first epoch has been trimmed is left as it is, and soon goes.

## What 0.6 stored

| Option | Verdict |
| --- | --- |
| Count old segments whole until they are trimmed | The first landing did. A log that was full of conflicts would lose its messages as soon as somebody set a limit |
| Count none of them | Not built. The limit would then bound nothing for a whole cycle, and disks would fill |
| Each broker reads the epochs for its own | Not built. Every broker would read the whole index |
| **The leader reads the epochs once** | Chosen. Until it has, a segment counts whole, as it did, except that a pinned one counts for nothing |

No shard's count confirms a recount. In its place, the last slice that it finds for a segment must end at the segment's mark.

A recount cannot tell a trimmed batch from a dead one, so here trimmed ones are dropped too. Only a backup or a cut from before that trim could want them, so it waits for those to end.

## Wrong guesses

- A new broker compares the first record of some copies with the other holders', to see whether its folder is this cluster's. A thinned first record would have made it refuse its own folder.
- A standby closes a segment when it arrives, before the cut that tallies it. Its old tally and the old epochs would have agreed, and dropped live batches. So only a segment whose mark lies in the log may be thinned.
- A standby's brokers append what they fetch, fillers and all, and can thin nothing before the cut has loaded. A new standby with the primary's disks never finished. It now takes wasteful segments as a repair does.
- A promotion's hole belongs to no shard, so a follower of all buckets gets it without bytes. The first draft read them, and its test stopped the node.

## Costs

- A proposal has 16 bytes for each segment, where it had 12. The catalog takes about 24 bytes more for each segment, on the heap with its snapshot.
- A broker reads a wasteful copy once more, writes its live part again, and reads the epochs that it spans.
- Repair, a standby and a backup carry fillers as zeros, and a backup stores them. Under the same limit that is as many times more as there were dead bytes.
- Neither the cost to plain publishes nor the speed of thinning has been timed.
- While a transaction is open, nothing is thinned in its segments. So a small one that shares them with an aborted large one keeps those bytes, and is aborted too if they would fill a disk.

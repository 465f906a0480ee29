# When may a restarted voter vote?

## 11. The restart rule for voters

A voter that comes back with an old or empty disk has forgotten votes and acknowledgements, and cannot know it. The rule
that was built is in `docs/internals/consensus.md`. This is why it has each of its parts.

### What the model rejects

`spec/check restart.pml` searches 3.2 million states with three voters and 742,000 with five, and finds nothing. It
breaks with each shortcut below. The stories are the reasons for building the guards, not transcripts of Spin's trails.

| Shortcut | Flag | What can go wrong |
| --- | --- | --- |
| Start from the disk | `TRUST_DISK` | The forgetful voter and one that never had an entry elect a leader without it |
| Hear from a majority | `ASK_MAJORITY` | The leader is not asked, and later commits on the forgotten acknowledgement |
| Hear from all, once | `ASK_ONCE` | A is asked, then gets the entry. The leader commits, loses its disk, and is asked |
| Take the highest term, not one above | `SAME_TERM` | A second vote in one term |
| Be seated on a leader's word alone | `SEAT_UNCOMMITTED` | That leader may have been deposed |

The first model let any three of five voters restart and answer in any order, and needed 15.8 million states merely to
find a planted bug. The five-voter search now fixes the order and who restarts. Raft is cut down to one decision, and
the commits that seat a learner are one step, so membership changes are covered by the simulator only.

### Taking a seat

Adding the new identity before removing the old raises the quorum. Removing first leaves an even number of voters, with
which MicroRaft commits on half. Swapping in one entry is unsafe while the old voter may be alive, as when a spare replaces
it: {old, A, B} and {new, C, D} are both majorities. So the seat is first given to an identity that never votes, and then
to the learner. These were reasoned out, not built and measured.

Votes are not stored at all. A voter never starts in a term that it may have voted in.

### What went wrong on the way

- The operator's `recover` could be used up by one voter before it was passed on. It now travels in both directions of a
  survey, and halves what is left of its time at each hop so that it cannot circle for ever.
- A recovery could reuse a term of a missing voter, whose old entries would then match new ones. It now jumps to a new
  era of terms. This was found by reasoning.
- Two wiped voters of three copied the log of a leader that was about to step down, and then no longer counted as wiped.
  A voter now counts as wiped until it has a seat. That is kept in memory only, so a further restart of such a learner
  hides the loss. It matters only beyond f failures.
- On real processes, a second process with a voter's id took its seat, and seeds were assumed to stay nodes 1, 2, 3.

### The simulator

`RandomFaultsTest` passed its first 2,100 seeds at once, which proved little: with the leader's own sync left out, it
still passed 1,000. Cutting all power together with the loss of f disks, and leaving some kinds of fault out of each run,
made it catch that in 3 of 300. It catches asking only a majority (4 of 300) and keeping one's own log (6 of 300). It
does not catch asking once or keeping the term in 300 seeds, so those rest on the model.

### The cost

A cold start needs every voter, or an operator. A restart beside a running majority costs three commits, and one rewrite
of the voter's log file.

## Seats and limits, as of 0.6

A cold start also waits for a spare that may just have been given a seat. A voter that an operator has declared dead counts as one that has answered with an empty disk, because a dead process holds no forgotten vote or acknowledgement. This is true only of earlier promises, so a voter neither stores the operator's word nor passes it on.

While a running voter is replaced, the two overlap:

| Seats | Quorum | Failures survived |
| --- | --- | --- |
| A, B, the voter | 2 | 1 |
| A, B, the voter, a vacant seat, the spare | 3 | 1 |
| A, B, the spare | 2 | 1 |

The vacant seat keeps the number odd, because MicroRaft commits on half of an even number.
The leader picks the spare that shares a machine, and then a rack, with the fewest other voters. A voter whose disk hangs counts as dead.

A node without a seat stores a *roster* of the present voters. Retired voters therefore lead on to their successors, and cannot form a root of their own from their old logs.

While f changes, one seat is the *margin*: it is vacant, and a cold start allows only as many lost logs as the smaller root does.

| Seats | Quorum | Lost logs that a cold start allows |
| --- | --- | --- |
| A, B, C | 2 | 1 |
| A, B, C, D, the margin | 3 | 1 |
| A, B, C, D, E | 3 | 2 |

The promised f rises only once every voter has stored the last step. Otherwise two old disks and one voter that had lagged could start the earlier root.

- The state is serialized on the root's thread, so a snapshot delays epochs for that long. While the disk has room, the log therefore grows to six times the state before it asks for one.
- Voters of releases before 0.5 do not name their process, so two of those behind one address are not told apart.

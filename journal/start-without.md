# How does a cold start go on without a dead voter?

After a power cut that one of five voters does not survive, the other four wait, as [the restart rule](restart-rule.md) demands. The only command for going on was
`weft admin recover`. It begins a new history, and so ends every running client, though nothing had been lost.

## The options

| Option | Why not, or why |
| --- | --- |
| Four of five start by themselves | The fifth may be a leader that is only cut off, and holds an acknowledgement that one old disk has forgotten. The model loses a commit (`CUT_OFF`) |
| Start an empty node in its place | Safe, and still works. It needs a machine, that node's address and its key, in the middle of an outage |
| Spread the operator's word with surveys, as `recover` does | A voter that restarted after the word would pick it up, though it may have promised something to the missing node since (`LATE_WORD`) |
| A flag in the request of `recover` | Release 0.3 passes over added fields, and would begin a new history |
| **Tell each waiting process, which treats the voter as an empty disk** | It is the second option without the machine. The command repeats the word until there is a leader, for voters that start late |

The word has no time limit. What makes it safe is that the waiting process is older than the word, which no clock adds to. It does have to end when the voter is heard from,
since that voter then no longer counts among the f lost disks (`KEEP_WORD`). Three voters do not show this, and five do.

The new leader vacates the seat. The model does not need that. It is for an operator who was wrong: a process that wakes up gets no vote until it has been through the restart rule.
The cost is that the returned voter cannot help to elect a leader in the first cold start that it takes part in.

With TLS, Prometheus' token cannot be checked without the root, so the alert could never have fired. A waiting voter now answers such a scrape with two series.
Checking tokens against the waiting log was rejected: an old disk would bring revoked tokens back.

## The model

`restart.pml` has 3.2 million states with three voters, three restarts and two campaigns. `without.pml` keeps each promise with the node that gave it, so that nodes can be sorted.

| Voters | Restarts | Campaigns | Ended | States | Search |
| --- | --- | --- | --- | --- | --- |
| 3 | 4 | 3 | 1 | 5.9 million | Full, in CI |
| 5 | 4 | 1 | 1 | 1.9 million | Full, in CI |
| 5 | 3 | 1 | 2 | 2.1 million | Full, in CI |
| 5 | up to 4, in one power cut | 3 | 1 | 7.0 million | Full, in CI |
| 5 | 3 | 2 | 1 | 14.4 million | Full, once |
| 5 | 2 | 3 | 1 | Over 19 million | Stopped, with nothing found |

So five voters with four restarts at any time and three campaigns have not been searched. Three drafts were wrong:

- All four others restarted in the power cut. `CUT_OFF` then passed, since that loss needs a voter that runs through the cut.
- Every lost disk was visibly empty, so the count of lost disks hid `LATE_WORD`. An old disk cannot be seen.
- Seating in one step gave two leaders in a term, with five voters and no ended one. In the code the seating entries are on a majority, which refuses an earlier candidate. The model now says so.

## Runs

`StartWithoutTest` cuts the power under checked load in the simulator, with and without an old disk, and `StartWithoutCommandTest` kills five real nodes, with and without TLS.

Five real nodes with TLS were also killed under one running `weft publish`, on a busy machine, and the leader stayed down. Acknowledgements resumed 3.8 s after the command began, and 3.3 s with
another voter's disk rolled back. All 22,286 lines were read back once and in order.

In the run before, the command was first tried with a token. It retried for 33 s before it advised a certificate, which used up the publisher's 30 s. It now [says so at once](bugs/reader-reconnects-without-pause.md).

An independent test, at 41ef3f09, made ten such outages of six real nodes, also with two dead voters, an old disk, an empty one, a surviving leader, and a voter that returned during the command.
Publishing resumed after 1.6 to 10.0 s. All 104,080 messages of Weft's and Kafka's clients kept their places. A repeat at a load average of 200 to 400 took 27 and 48 s, and was stopped.

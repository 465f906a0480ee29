# Which process speaks for a seat?

A cold start hands out old identities, and every cluster begins with the same ones. So [a second process](bugs/two-processes-behind-one-address.md) or
[a voter with a foreign log](bugs/salvage-recover-overwrites-log-with-foreign-one.md) could take part in Raft under a seat's name.

Only the last option was built. The others were ruled out by reasoning.

| Option | Verdict |
| --- | --- |
| Answer the surveys of one process for 10 s, as is done for addresses | It misses a process that sleeps while the others restart, and delays every second restart in an outage |
| Give each voter a new identity after a cold start | Three commits for each, and a change of leader. Both processes could vote until then |
| A survey shuts out the node's other processes | A stray process that never starts would shut out the real one at each election |
| The process with the highest first term wins | A sleeper's term can be higher than any that the others stored |
| A process that is about to take the seat tells every witness twice, and messages name their process and origin | Chosen |

Nothing is stored. A voter that restarts learns the holders from the answers in its cold start, or from the leader that it joins. A seat that a cold start went on without has no holder.

## Limits

- Voters of earlier releases name no process, and are heeded as before.
- A joining voter heeds any process of its origin until the leader has answered it. It asks again every 2 s.
- Sleeping processes of a majority of the voters would still heed each other. That is more than f faults.
- The models in `spec/` have one process for each voter, and do not cover this.

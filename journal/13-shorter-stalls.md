# Acting on suspicion

## The problem

A frozen node stalled publishers for 242 ms as a broker, 268 ms with a shard and 461 ms as the root's leader. Most of that
was two timeouts of 250 ms. Lowering `failure.timeout` would have made wrong verdicts common, and a verdict is dear: it closes
the node's segments and makes it join and take its inventory again.

## The choice

Each cheap reaction now comes early, and the dear one stays at 250 ms.

| Reaction | Before | Now | If it is wrong |
| --- | --- | --- | --- |
| A shard goes to its standby | With the verdict | After 75 to 125 ms of silence, and with a new leader's first entry | Two moves |
| An election after silence | 250 ms | 125 ms, and up to 250 for 10 s after a late beat | An election, and the old leader's shards move |
| An election after a broken connection | 25 to 50 ms, and 50 more for each voter that lagged | 3 ms, and 9 more for each | The others refuse the pre-vote |
| A publisher leaves a broker | 150 ms | 90 ms and two acknowledgements | Its batches are sent twice |

## Measured

`bench/failover --data /dev/shm --rate 700000 --trials 2 --repairs 0 --seconds 2 --targets root,shard`, three times for each
commit in turn, on a quiet 32-core machine, on tmpfs. This is the range of the longest stall over six trials, in ms.

| | `ce9a81a`: publishers | Readers | `d7d2fb9`: publishers | Readers |
| --- | --- | --- | --- | --- |
| Shard, killed | 60 to 99 | 32 to 70 | 73 to 107 | 21 to 57 |
| Shard, paused | 230 to 257 | 42 to 188 | 139 to 179 | 40 to 199 |
| Leader, killed | 222 to 290 | 113 to 189 | 158 to 253 | 82 to 187 |
| Leader, paused | 278 to 415 | 153 to 458 | 252 to 308 | 126 to 337 |

Every run had exactly the eight verdicts and four elections that its faults called for.

## What the simulator had not shown

It gave 110 to 130 ms for a paused leader. On processes the new owner had taken over after 137 ms in one trial, and
publishers still waited 252.

- **The slice after a stall is large**, so it was stored before it was proposed, often on the frozen node, which the shard's
  idle writer had no reason to avoid. The logs showed shards leaving that node 100 ms after the takeover. Small slices now
  save up credit for a large one to ride inline.
- **With no leader every index server is silent**, so a reader could leave a good one for the frozen one. That is our reading
  of the two stalls of 333 and 337 ms, and was not traced. It now keeps the last one open, and takes whichever speaks first.
- **A reader asked the frozen leader for that node's own last batches**, once their pushed copies had been crowded out during
  the election. We saw 377 to 411 ms in three trials of three. It now avoids a broker whose pushes stopped with the order. One
  of `PushTest`'s six seeds showed it, and went from 287 to 160 ms.
- **A killed process is not instant evidence.** Its sockets closed 90 to 112 ms after the signal on a busy machine, with
  300 MiB resident.
- **The code is cold.** A new leader took 7 to 49 ms from its election to its first move, and the new owner 6 to 45 ms more.

"p99 normal after" was 1 s in 23 of the 24 trials of each commit, so the earlier trials that never recovered were not
reproduced. Those ran at twice the rate, while the virtual CPUs waited for the host, and beside a node that had been
restarted seconds before.

The first three fixes came after the table above, and were not timed on a quiet machine. At `b4589f6`, on disk at 200,000/s
and a load average of 104 to 114, three trials each gave at worst 175 and 335 ms for a killed and a paused broker, 480 and 540
for a shard, and 635 and 411 for the leader. Even there, the 18 faults drew exactly 18 verdicts.

## Partitions, and the soak's 9.6 s

A broker that is cut off answers pings. Publishers asked about their batches through a second such broker, and backed off.
They now pass over a broker that brings no outcome while others do. In the simulator, one node cut off costs 0.2 s and two
cost 0.4 to 0.7 s. A node that cannot hear still costs up to 1.3 s. The 3.3 s case is unchanged: there the leader keeps a
majority but cannot reach three of six nodes, so it has neither a second witness nor a standby that answers.

`TwoFaultsTest` stages every pair of the soak's faults that leave the disk alone. The longest wait in 216 runs was 1.7 s, so
the soak's 9.6 s remains unexplained. A soak now lists its long waits beside its faults. Our own attempt to repeat it hung:
on JDK 25 the soak's JVM froze while it read its own heap's histogram through a pipe. It now uses a file.

## The cost

A node that pauses for 75 ms may lose its shards for a moment, and a leader that pauses for 100 ms its lead. A leader
beats twice as often.

# A rolling restart on real processes

The simulator showed a rolling restart within 250 ms. `bench/rolling-restart` tried it on five processes on tmpfs. Both
runs shared a 32-core machine whose load was between 50 and 140, so they are rough.

| Run | Flags | Result |
| --- | --- | --- |
| First | `--rate 20000 --seconds 90` | The slowest acknowledgement around each of the first three restarts took 918, 561 and 979 ms. The load ended before the fourth. A JVM took 11 s to start |
| Second | `--rate 10000 --publishers 200 --seconds 150` | All five restarted, with no error at clients. The longest stall was 231 ms |

The load and the machine differed between them, so the second does not show that the fix below shortened any stall.

## What the first run's logs showed

- Four of five restarted nodes were declared dead half a second after joining. The agent found the leader and joined while
  the main thread was still wiring the roles, before it answered pings. The simulator wires a node in one turn, so it could
  not show this. A node now joins only once it has started, and the second run had no such death.
- Each of the three slow restarts was the root's leader's. The lead went to the next id each time, which was the next
  node to be stopped. An election took 150 to 190 ms there. What took the rest was not found. The manual now says to stop
  the leader last, and the script keeps the harder order.

## A second look

At `d7d2fb9`, on 16 cores at a load of 57, the longest stall was 650 ms with no error. The logs showed that a leader gave up
its lead 18 ms after its last shard had moved, before the new owner had started, so the two stalls ran together. It also
waited for its next tick before it asked a successor, and once moved a shard because it found its own node silent. A node
now waits 400 ms between the steps, asks as soon as a follower has the whole log, and never suspects itself. The script
also started one `weft status` after another without a pause, which took CPU from what it measured.

One run after that, on tmpfs at 100,000/s and a load of 54 to 70, had no error and a longest stall of 328 ms. Its ack p50 was
16 ms, which shows how busy the machine was. That misses the 250 ms, and it was not repeated on a quiet machine.

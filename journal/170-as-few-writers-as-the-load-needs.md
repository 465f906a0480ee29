# As few writers as the load needs

**Problem.** Twelve brokers that share 5,000 single messages a second make 36 streams, each of which syncs a KiB or two, and every
client loop sends a tiny frame to every broker. A round costs about the same whatever it carries.

## Who decides

Many client processes must agree on the few, and none of them sees the cluster's load. Only the last of these was built.

| Design | Why not |
| --- | --- |
| Each client widens and narrows by the delay that it sees | A client that sends one message a minute has nothing to steer by |
| Fill the first broker until it is late, then the next | The first always runs at the knee of its curve, which costs a real cluster its tail |
| The root sets a width | A new report from every lane and a new view fact, for something that needs no agreement |
| The leader's node comes first | It saves a hop, but three disks would take all of a light load for ever |
| **An order from the time of day, and a weight from each lane** | |

Clients walk four preferred brokers, and each takes the part of the batches that its lane asks for. A lane steers its weight by its own
rate and delay alone, and its load depends only on those before it. What nobody takes is spread as before. Each minute the order moves down by one,
and the new first starts at 1/256 and grows by a quarter every 100 ms, since its code may be cold.

## When is a lane late?

This was the hard part. On a shared disk the delay is highest when the load is *spread*, so "widen when late" never narrows. On slow
links it is highest when the load is gathered. Ack p99 in ms, simulated, twelve brokers whose links are 70% full, one or two runs each:

| Rule | p99 |
| --- | --- |
| No weights | 21 |
| Give way when the least delay of 100 ms is over twice the lane's least ever | 33 to 61 |
| **Give way when most batches are a quarter later than with an even share** | 27 to 36 |

So on machines that reach their knee far below 64 MB/s, probing still costs something in the first seconds, which is when these were taken.
It was not measured on separate machines.

## What it gains

Twelve nodes on one quiet 32-core machine, on disk, JDK 25, single 1 KiB messages and one reader. Three runs of 3 s in turn with 7efbde0, after 11 s of
priming (`bench/point --nodes 12 --workload single --rates 100000,5000`). "After" has the changes of [171](171-one-signal-of-delay.md) too.

| | Before | After |
| --- | --- | --- |
| 5,000/s: server cores | 6.3, 5.5, 6.2 | 2.2, 2.2, 2.8 |
| Wake-ups and syncs a second | 75,000 and 13,800 | 25,000 and 3,500 |
| Ack p50 / p99, ms | 4.1/10.7, 4.0/8.6, 4.3/14.2 | 3.2/6.5, 3.0/6.5, 3.4/9.3 |
| 100,000/s: server cores | 12.2, 10.9, 10.7 | 7.5, 9.6, 7.2 |
| Ack p50 / p99, ms | 12.7/42.9, 8.8/20.1, 11.7/22.2 | 7.0/16.0, 8.2/17.3, 7.1/16.6 |

The first and third runs before waited 41 and 14 s for the host's processors, and the others under 4.
By itself, with a first version switched on and off on a busy machine, one run each at 5,000/s: 7.6 cores became 4.4, 83,000 wake-ups 33,000, and 8,300 syncs 3,900.
No other ceiling than 64 MB/s was measured.

## What it broke

A reader took a broker that pushed nothing during a stall for a frozen one, and shunned it for 3 s. With most brokers idle, it shunned
the healthy replicas too, and then fetched from the frozen one: 307 ms in `PushTest`, against 220. It now asks the broker, and shuns it only until it answers.

An idle writer has not noticed that its replica froze, so a batch that was sent again to it waited twice: 167 ms. A lane that says it is far
behind is now left after 30 ms, which gave 121, and hedged writes brought that to about 70.

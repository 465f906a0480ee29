# How few bytes need cross zones?

**The problem.** With a copy in each of three zones, two bytes must cross for each one published. Publishers ignored their zone, so two thirds of their batches crossed once more: 2.7 in all.

**The choice.** The topology names each server's rack, and a client cuts the brokers into two rings: its rack's and the others. The preferred brokers and a publisher's own few come from the first.
Far brokers, which stand in for unhealthy ones and take overflow, come from both in turn. So there is no new judge of load, and a client with no rack does what it did.

Simulated, on nine uneven brokers in three zones, with batches of 16 KiB and a reader in each client (`OwnZoneTest`):

| Load, as a share of the links | Sent to another zone | Copies that cross, for each byte | All that crosses | Ack p50 / p99, ms |
| --- | --- | --- | --- | --- |
| 0.05 | 0 | 2.01 | 2.17 | 14 / 21 |
| 0.2 | 0 | | 2.12 | 17 / 23 |
| 0.5 | 0 | 2.01 | 2.23 | 21 / 39 |
| 0.5, all clients in one zone | 0.09 | | 2.27 | 45 / 66 |
| The same with their own connections, which overflow only after a wait | 0.04 | | 2.20 | 159 / 228 |
| **The same, and they overflow at once** | 0.15 | | 2.34 | 24 / 35 |

At 0.5 the rest is 0.07 of ordering, and 0.16 that readers fetched from other zones, since the slowest zone was 90% full. **With even links at 0.6, 2.06 cross in all,** and readers take 0.001. Pausing a zone's three brokers stalled a publisher for 138 ms.

**Overload.** Offered 1.5 times what even links allow, with timeouts of 1 s, the nine carried 0.90 to 0.92 of them. What timed out was reported lost, and nothing unknown. Clients with no rack carried as much.
Each zone stores everything, so uneven ones are bounded by the slowest: it allowed 0.56 of all links, and 0.53 was carried.

**What failed.** With all clients in one zone, a load of 0.65 was not carried: 0.51 to 0.54 was. That zone's brokers also send everything to its readers, which no choice of the publishers can mend.

**What it costs.** With many small racks, a broker hears from the publishers of more shards, and each of those from more brokers. Leave the client's `rack` unset there.

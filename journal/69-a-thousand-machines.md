# A thousand machines

The figures are in [docs/scale.md](../docs/scale.md), all at 762a6d4. We had the machines for a few minutes, so each is from one run, and
no code was changed between runs. Causes below are guesses unless they say otherwise.

## What broke, in the order found

1. **One core is mostly tunnel.** At 6,000 messages a second a broker was 70% busy, 29 points of it in Weft. Under the bound of 100 ms there was
   almost no rate to find, so sizes were compared at equal rates. The median broker took in about 60% of its measured link at 16,000, against
   40% before publishers favoured quick brokers ([67](67-uneven-brokers.md)), but at twice the p99, and on other machines.
2. **A shard's failover** took 881 ms with 100 brokers. The takeover was done about 110 ms after the kill. The shard was moved again 560 ms later, probably to even
   the counts, so publishers may have waited twice. Waiting a few seconds before balancing is the thing to try.
3. **Starting 919 nodes at once** logged 400 warnings, and live nodes were declared dead. All were up after 8.3 s.
4. **New clients** waited up to 4.6 s for their first acknowledgements, in every trial at that size and in none with 100 brokers. Each opens
   hundreds of connections, and above 256 machines these tunnels delay a first packet.
5. **No room to recover.** At 7.1 M a second the median client was 90% busy and the median broker 83%. Verdicts came within 0.4 s of each kill and a new
   leader within 0.3 s, yet waits were 1 to 3.4 s. After the leader's kill the backlog grew until the load ended. This is what the simulator shows
   beyond 75% of capacity: it resends and does not merely queue. We should have killed at 4,000 a broker as well.
6. **Suspicion moves live shards.** Shards were moved off live nodes six times in the last 10 s of that run, and two live brokers were declared dead after the election.
7. **Filtered readers through relays.** 560 brokers acknowledged Kestrel's 4 M a second, and its 300 groups got 235,000, with the relays half idle. The default
   ring size had made three rings of the 200 relays, each of which must take in the whole log. One ring of 288, with stripes four times as long, gave 981,000. In
   that run the leader held 1,840 files and 2.6 GB, and publishers stalled for 7.9 s with no kill. Readers that are behind may be sending relays to the root for the
   archive and for places. **Not solved**, and the ten minutes were not run.

## What would break next, at 10,000

The leader's link. With no reader at all it sent 26 MB/s at 1.6 M messages a second and 94 at 7.1 M, to the other voters and the top of
the epoch tree. Ten times that is beyond it. [65](65-a-thousand-simulated-nodes.md) lists what follows.

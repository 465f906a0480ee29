# The two seconds under a deaf leader

A soak had one acknowledgement of 2,007 ms after the root's leader stopped hearing the other nodes
([111](111-groups-that-skipped-or-stayed.md)). We suspected the timeouts of `ShardRouter` and `Peers`. Neither showed up.
`TwoFaultsTest` with `-Dweft.seeds=12` failed once in 432, at 2,378 ms, and traces of single publishers showed three causes,
all in the client. We cannot tell which of them the soak met.

1. The root stalls for about 600 ms. Every healthy broker then brings one slow outcome, and is left out for 2 s. The deaf
   one has brought none, so it looks the quickest and gets every batch. Now a broker that brings nothing ranks below a slow one.
2. The same outcomes raise the smoothed latency, and a batch is asked about only after six times that: 1.3 to 1.8 s. Now
   that does not count for a broker whose batches have been overtaken by much newer ones.
3. An open doubled its timeout with each attempt, even one that ended because the client had changed nodes. After two
   of those it gave the deaf node 2 s. Now only a timeout doubles it.

Simulated, six nodes, 280 seeds, a deaf leader alone or with any second fault. The worst of each run, in ms:

| | Median | 90% | Worst | Worst open |
| --- | --- | --- | --- | --- |
| `0098191` | 907 | 1,315 | 1,833 | 1,716 |
| Ranking alone | 859 | 1,251 | 1,774 | 1,717 |
| All three | 656 | 1,120 | 1,406 | 1,524 |

The worst of `TwoFaultsTest`'s 432 is now 1,404 ms. A deaf leader is still heard, so it holds up the election for the 500 ms that it
takes to step down.

Our first test of "overtaken" was a fixed 200 ms. In the overload of `UnevenBrokersTest`, over 12 seeds, it raised the
share of batches resent from 1.5% to 2.3%. Asking also for eight usual latencies brought that back to 1.5%.

A cut-off broker could have stopped answering pings instead. That needs no new client, but a broker that wrongly thinks
itself cut off would shed its whole load. It was not built.

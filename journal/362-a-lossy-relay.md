# 362. A relay that loses packets

**Problem.** Readers stayed with a relay that lost 2% of its packets. A loss with no packet behind it waits 200 ms for TCP's timeout, and
holds up the reader's whole order. A reader sends ten echoes a second, of which one in 25 is lost, so it seldom saw that.

`SlowSourceTest` asks that the delivery p99 from 1 s to 5 s after the fault be within 1.5 times its usual 13 ms. It ran on seeds 1 to 30.

| Design | Seeds that pass | Cost |
| --- | --- | --- |
| A reader sends 150 echoes in a row once a relay has held it up ([patch](alternatives/loss-test-by-readers.patch)) | 17. The others had a p99 of 32 to 162 ms | Little while all is well |
| Every reader sends a hundred echoes a second to every relay | Not built | 30,000 a second at each relay, for 300 readers |
| The relay sends a hundred a second to each of three nodes, and refuses its readers' echoes if two are late | 30 | 300 echoes a second for a relay that has readers, however many |

The first needs a stall before it looks, and the first stall can come after any time. The third was chosen. It needs two late peers, so that one
peer's pause or loss does not count. A wrong verdict moves readers for a few seconds, and they still leave at most a third of a ring.

Brokers that stand in for relays do not test themselves. A subscription is one steady stream, in which the next packet reveals a loss, and
`SubscriptionTest` has that case.

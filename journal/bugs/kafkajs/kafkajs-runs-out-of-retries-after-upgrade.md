# kafkajs runs out of retries after an upgrade

**Found by** an independent test of the fixes.

**How it showed.** Node 1 was killed 25 s after an upgrade from 0.2 had ended. With 96 default producers, 23 and 38 sends failed in two runs. On 0.2 none did. Nothing acknowledged was lost.

**Cause.** `StaleLeaders` refuses each new connection's first send, and up to three retries that come over 2 s later. A failover uses three attempts, and kafkajs's own pauses are longer than 2 s from then on.

**Fix.** The further refusals [prevent a loss](kafkajs-loses-after-upgrade.md) when a fetch of metadata hangs. Three kinds of connection do not need them after kafkajs's own pauses, and get them only after 15 s:

| Connection | Why |
| --- | --- |
| The client's first to that broker | It is not the seed that the client began with, so new metadata makes the client forget what it has acknowledged |
| One on which the client has fetched metadata since the end | That fetch did not hang |
| An idempotent producer's, at the home | The home has disconnected it once, so it has waited for new metadata |

With 84 default producers and node 1 killed 15 or 25 s after the end, 5, 2 and 11 sends failed before, and none in two runs now. The counts vary with how long the failover takes. With only the first rule, 6 and 14 failed.

**Tried**, on paper.

| Try | Result |
| --- | --- |
| 15 s for every connection | With a short `requestTimeout`, a seed that stands in for a hung node 1 acknowledges a part, and the rest is lost |
| No first refusal at a stand-in | Loses a part if the old seed then closes its connection |
| No first refusal of an idempotent producer | Its retry overtakes the error for a part that was stored elsewhere, and is stored twice |

**Open.** The first send on a connection still costs one attempt, or two with a close. So it fails if the failover has used the others. A producer without idempotence whose seed is the stand-in, and that fetches all its metadata elsewhere, is refused as before.
A failed send is reported and a lost record is not, so those refusals stay.

**Test.** `KafkaJsUpgradeTest.aRetryAfterALongPauseIsAnsweredOnTheFirstConnectionToABroker` and the two after it. `StaleLeadersTest.aSendThatReachesANewHomeAtItsFourthAttemptIsAnsweredByItsSixth` is expected to fail.

**Cost.** With a `requestTimeout` below 15 s, a first connection is not refused again after a fetch that hung. That loses a part only if a close then makes its broker the seed.

**Since 0.4.** `StaleLeaders` and its tests are [deleted](../../old-releases.md), so no send is refused after an upgrade, and nothing is open.

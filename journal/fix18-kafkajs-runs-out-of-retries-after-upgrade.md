# kafkajs runs out of retries after an upgrade

**Found by** an independent test of the fixes.

**How it showed.** Node 1 was killed 25 s after an upgrade from 0.2 had ended. With 96 default producers, 23 and 38 sends failed in two runs. On 0.2 none did. Nothing acknowledged was lost.

**Cause.** `StaleLeaders` refuses each new connection's first send, and up to three retries that come over 2 s later. A failover uses three attempts, and kafkajs's own pauses are longer than 2 s from then on.

**Open.** No fix was tried. The further refusals [prevent a loss](fix7-kafkajs-loses-after-upgrade.md) when a fetch of metadata hangs. The home's one close does not cover a producer without idempotence that connects after the upgrade's end, so it does not clearly replace them.

**Test.** `StaleLeadersTest.aSendThatReachesANewHomeAtItsFourthAttemptIsAnsweredByItsSixth` is expected to fail.

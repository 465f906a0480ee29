# After a broker's loss, links that are 86% full may not keep up

**Open.** It costs only time.

**How it shows.** Eight simulated brokers with uneven links are 75% full, and one is killed. With one seed of five, the slowest ack then takes 685 ms, where 500 are allowed. The others have 156 to 282.

**Cause.** That run was not traced. In others the links that are left [carry at most 85 to 89%](../full-in-one-direction.md), even though repair gives way.

**Test.** `FleetTest.norWithAnotherSeed` showed it in 0.6. It passes since one more round trip in each join has shifted its timing, which is no fix. No seed that shows it now has been looked for.

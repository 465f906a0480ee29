# What release 0.2 had trimmed was still forgotten after the upgrade

**Found by** an independent test of clients.

**How it showed.** Release 0.2 trimmed at 40, and the nodes were upgraded. After 120,000 more messages the partition's earliest offset had fallen from 40 to 1,
and a consumer at 10 got offset 40 with no error.

**Cause.** Only a trim wrote losses down, and release 0.2 wrote none that the tracks showed. Those grow coarser.

**Fix.** In format 3, the first command that can change a track first writes down what every partition has lost so far.

**Test.** `TrimBeforeAnUpgradeTest`.

**Cost.** One pass over the topics, once. What the tracks had blurred before the upgrade ended stays a doubt.

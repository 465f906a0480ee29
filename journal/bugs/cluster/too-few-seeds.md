# Fewer than 2f+1 seeds were accepted, and acknowledged messages were then lost within f

**Found by** an independent test of administration, on real processes.

**How it showed** Five nodes with three seeds and the default `faults=2` formed a cluster whose status said f = 2. Two lost disks then lost
1,000 acknowledged messages.

**Cause** Only the number's being odd was checked.

**Fix** `weft init` refuses too few distinct seeds with `--config`, with `--running`, and with `--nodes` after `--set`. A log that no leader
has written to does not start if `faults` was raised after `init`. A cluster that exists opens as before. `weft status` and the page say how
many failures it survives, and `--json` has `survives`.

**Test** `TooFewVotersTest`.

**Cost** Scripts that created such clusters fail. An existing one cannot gain voters: its operator has to move the messages to a new cluster
to survive f failures.

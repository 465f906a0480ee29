# With `racks.min=2`, status says that the cluster survives a failure that would stop publishing

**Open,** and it has no test in the project yet. Found by an independent test on real processes.

**How it showed.** With f = 1 and racks a, a, b and a, `survives` is 1, though the loss of b's broker ends all acknowledgements. A refused drain of that broker also advises starting brokers, when none is down.

**Cause.** `Survival` counts brokers by machine, and the report does not carry the setting.

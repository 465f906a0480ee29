# During an upgrade, `survives` was 1 though a broker was full

**Found by** an independent test of operations.

**How it showed.** Three nodes of 0.2.0, one without room and one upgraded. `weft status --json` at a node of 0.2.0 gave `survives` 1 and `unfit_brokers: []`. The next restart stopped publishing.

**Cause.** The command took a node that does not know `ListUnfitBrokers` to mean that no broker is unfit.

**Fix.** `BrokerDisks` treats that like a failed request: `survives` is -1, `unfit_brokers` is null, and standard error says why. That is right in every case, since it claims nothing.

**Test.** `BrokerDisksTest`. It covers the rule, without a node of an earlier release.

**Cost.** At a node of an earlier release there is no `survives` and no warning of too few nodes, even if all disks are good. An upgraded node gives both.

# If a member is down when an upgrade from 0.1 ends, the cluster has no settings, and nothing is trimmed by time

**Found by** an independent test of the operator's tools.

**How it showed.** Every file had `retention.time=5s`. A relay was upgraded and died, and the others were upgraded. Nothing was trimmed in 60 s, and status said ready, with no settings.

**Cause.** Nodes report their files only once the upgrade has ended. For a log that has messages, `SettingsRegistry` takes no first value until every member has reported, even one that has no say in the key.

**Open.** No fix has landed. The right rule is to wait only for the members that use a key. But that changes the outcome of a command at format 2, where voters of 0.2 would diverge, and the member that is down also holds format 3 up. The leader could set the values as an admin does, but then no file would count any more, and a longer retention in the files would be ignored. What is left to try is a value that the leader works out and uses without storing it.

Start the member or remove it, or set the values with `weft admin settings`.

**Test.** `SettingsAfterUpgradeTest.oldMessagesAreTrimmedThoughARelayDiedBeforeItReportedItsFile`, expected to fail, beside its control.

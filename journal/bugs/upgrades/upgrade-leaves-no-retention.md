# If a member was down when an upgrade from 0.1 ended, the cluster had no settings, and nothing was trimmed by time

**Found by** an independent test of the operator's tools.

**How it showed.** Every file had `retention.time=5s`. A relay was upgraded and died, and the others were upgraded. Nothing was trimmed in 60 s, and status said ready, with no settings.

**Cause.** Nodes report their files only once the upgrade has ended. For a log that has messages, `SettingsRegistry` took no first value until every member had reported, even one that has no say in the key.

**Fix.** From format 3 on, a key waits only for the members that use it. At format 2 the outcome of that command cannot change, since voters of 0.2 would diverge, and the member that is down also holds format 3 up. So the leader works out the value from the files, ages the log by itself (`InterimRetention`), and trims with the commands that an admin's trim uses, after the same reading for Kafka's partitions. Nothing is stored, so the files still count. The other keys need no such help: until they have a value, each node uses its own.

A member with the `root` role is still waited for, on purpose. Its file may ask for a longer time, and a trim cannot be undone.

**Test.** `SettingsAfterUpgradeTest`.

**Cost.** Until the value is stored, each new leader counts the time afresh, and `weft status` lists no settings.

**Rejected.** The leader could set the values as an admin does, but then no file would count any more.

# An `admin trim` that had failed deleted the messages later

**Fixed.** An independent test of upgrades found it.

**How it showed.** In an upgrade from 0.3 with a Kafka listener, `weft admin trim 50` failed after 10 s. When the upgrade ended, the 50 messages went. The same happened once brokers or the object store came back.

**Cause.** The root stored the request before anyone knew whether it could be carried out, and nothing could lower it.

**Fix.** `WithdrawTrim` lowers the request under the client's own ticket, so no late copy raises it again. The refusal follows that command, and names the log's start. Before format 5 the leader refuses a request that would be held up, and stores nothing.
A client that loses the cluster after its request was noted fails as `UNREACHABLE`, and says that the trim may follow. So does one whose trim is held up only later, in an upgrade.

**Options that lost.** Keeping the request in the leader's memory, and deleting with one ticketed command, would make an interrupted command harmless too. But the archive's jobs and two released commands read the stored request.
A list of requests by admin is not needed, since a waiting client asks again each second.

**Tests.** `TrimOutcomeTest`, of which 11 of 14 cases failed before. Five older tests expected a failed trim to follow. In `TrimTest` and `SlowTrimTest` the admin is now still waiting when the fault ends, and `TrimInAnUpgradeTest` lets retention make the trim due.

The reproduction on real processes waited for the words "format 4" in the logs. With "format 5" in their place it passes.

**Cost.** A command of format 5. An admin whose trim was refused must run it again.

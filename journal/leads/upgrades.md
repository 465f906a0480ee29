# Leads about upgrades and trims

Suspicions from independent tests and earlier runs, and what became of each.

| Suspicion | Verdict | Test or reason |
| --- | --- | --- |
| A Kafka consumer once lost 6,900 records, with resets, in an upgrade with 15 s of retention | The loss is fixed, and the stall is not settled | Retention went on [under a leader of 0.3](../bugs/upgrade-retention-goes-on-under-old-leader.md). Why the consumer stood for 15 s is not known |
| A forced trim through an upgraded node to a leader of 0.3 ends in a malformed frame | Already fixed | `AdminChanges` refuses any command of a later format before it is sent |
| Changes of topics and quotas check the format on the front only | Already fixed | `RootMachine.refusalOf` checks every command |
| A node of 0.3 ignores `force`, and the client drops it on later steps | True, and nothing more is deleted | That node makes the same trim unforced. This release's root stores `forcedEnd` at the first step |
| A trim also fails and follows later while brokers are down or the archive has a problem | Already fixed | `TrimOutcomeTest.oneThatIsRefusedForBrokersThatAreDownDoesNotFollowTheirReturn` and `norThatOfTheObjectStore` |
| The old command also answers with a position that is only requested | Already fixed | `AdminTrim.declare` ignores that answer, and gives the log's start |
| A trim that 0.3 had deferred and hidden is readable again during the upgrade | Not settled | By the code it is: only 0.3 hides below a requested position. The request stays, so the trim follows at the upgrade's end |
| A dry run leaves out a Kafka group's partitions without commits | True, as the manual says | A group's lag counts the partitions for which it has an offset. Where it would begin in the others is its client's choice |
| A new group of a 0.3 client passes a topic's archived messages, and a newer client then gets none | True, as the changelog says | That client cannot read the archive, so its group begins at the log's start. A reset to the start gives the older messages |
| Going back to 0.3 loses a node's `*.part` files, so two nodes at once may be beyond repair | Not settled | The manual has nodes go back one at a time, each after the last has been repaired |
| While a member of a 0.1 cluster is absent, topics get the default partitions | Already fixed | `PartitionsAfterUpgradeTest`. Each broker keeps its old `retention.bytes` meanwhile, as the manual says |
| Data of 0.1 on full disks elects no leader | Already fixed | [Its file](../bugs/upgrade-from-0.1-full-disks-elect-no-leader.md) |
| An admin's trim took 50 s after a cold start | Not settled | |

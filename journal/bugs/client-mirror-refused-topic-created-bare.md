# A refused topic was created with no settings by its first use

**Fixed.** Found by an independent test of clients and connectors.

**How it showed.** MirrorMaker copied a compacted topic with a `max.message.bytes` of 10 MiB. Weft refused to create it, the producer's first use did, and the log's retention deleted 100 of 100 live keys.

**Cause.** MirrorMaker and Spring log a refusal and go on. Weft refuses more than Kafka does, and creation by first use cannot be turned off.

**Fix.** [Less is refused](client-mirror-never-syncs-settings.md), so that topic is created as asked. If a topic that asked for compaction or a retention is still refused, the root withholds its name from Kafka's first use, before the refusal is told.
That ends when the topic is created in any other way. Until then it is unknown, as on a Kafka that creates no topics by itself.

| Option | Why not |
| --- | --- |
| Only refuse less | `LogAppendTime`, an assignment or a replication factor would do the same |
| Remember the name in the listener | The producer asks another, or one that has restarted |
| Let the first use apply the settings that hold | A request that was refused could delete records a month later |
| Let it keep everything | Without an archive that fills the disks, unasked |
| Withhold every refused name | A program that asks one node for three copies of a plain topic works today, and loses nothing |

**Test.** `CopiedSettingsTest.aRefusedTopicThatWasToKeepItsRecordsIsNotCreatedByItsFirstUse`.

**Cost.** Producers of such a topic wait until someone creates it. It needs format 7, and the root keeps the last 10,000 names. A first use that comes before the refusal still creates the topic, as in Kafka.

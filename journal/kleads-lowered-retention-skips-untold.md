# Lowering retention.time made Kafka consumers pass trimmed records untold

**Found by** an independent test of leads about Kafka's clients.

**How it showed** On an idle cluster, `retention.time` went from 160s to 20s. Earliest was too low in up to three partitions, whose consumers got no error.

**Cause** `Retention` trimmed by itself, with no edges, whatever was 30 s or an eighth of the size late. After a lowering that was so at once.

**Open** Its test is marked as expected to fail.

**Test** `TrimLossTest.aRetentionTimeThatIsLoweredFarLeavesNoDoubt`.

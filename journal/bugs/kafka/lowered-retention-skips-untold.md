# Lowering retention.time made Kafka consumers pass trimmed records untold

**Found by** an independent test of leads about Kafka's clients.

**How it showed** On an idle cluster, `retention.time` went from 160s to 20s. Earliest was too low in up to three partitions, whose consumers got no error.

**Cause** `Retention` trimmed by itself, with no edges, whatever was 30 s or an eighth of the size late. After a lowering that was so at once.

**Fix** From format 3 on, in a cluster with Kafka topics, `Retention` never trims by itself, and `TrimPreparer` has no deadline, even on full disks. A trim by size takes all segments that are over the limit, up to 2,048, in place of one, so that it keeps up. Two more tests in the class lower `retention.bytes` and fill the disks.

**Test** `TrimTest.aLimitThatIsLoweredFarIsMetAtOnce`.

**Cost** Retention has no bound on its lateness. While the log is being summarized, or what it must read is lost, disks can fill until publishers wait. An admin's trim of a stopped or full log still goes ahead. Reasoned, not measured.

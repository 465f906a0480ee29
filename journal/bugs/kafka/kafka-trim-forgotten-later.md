# A partition's earliest offset fell after a trim, and consumers passed trimmed records untold

**Found by** an independent test of Kafka's clients.

**How it showed** With no fault, 600 records after a trim, earliest had gone from 40 to 1. A consumer at offset 10 was served from 40 with no error.

**Cause** Where the tracks were exact at the time of the trim, no edge was stored. The run that the trim had cut was later joined with others, and earliest was worked out from the coarser run.

**Fix** From format 3 on, every trim stores every Kafka partition's earliest offset in its topic's `Edge`, as the higher of the old and the new (`TrimLosses`). The new command `TrimIfKnown` does nothing if runs were joined, or partitions set, since the log was read. The position is chosen first so that one command reaches it. A trim made before format 3 can still blur until the next one.

**Test** `KafkaTrimsTest.laterTrimsThatTakeNothingOfAPartitionKeepItsBounds`.

**Cost** 8 bytes a partition in the root's state and in answers, and a pass over the partitions of the topics that a trim touches, on every voter. `TrimIfKnown` and `AskNextTrim` are new in format 3. `Edge` keeps its encoding. Reasoned, not measured.

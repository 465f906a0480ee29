# Leads that the tests of release 0.5 left

| Lead | Verdict | Why |
| --- | --- | --- |
| Two calls share a tag | Harmless, and guarded | [Its file](../bugs/shared-tags.md) |
| After a recovery, librdkafka beyond the end got neither the end nor "out of range" | Reproduced, and open | [Its file](../bugs/kafka-consumer-in-gap-never-at-end.md) |
| One `weft publish` did not exit after its acknowledgement | Not reproduced | 150 runs, half of them with a name, four at a time, while one node was killed and another frozen. Each exited within 0.44 s of its acknowledgement |
| One cold start with 300 readers left publishes unanswered for 10 s | Not tried | It takes a machine that is otherwise idle |
| zstd's calls on arrays can give a false `OutOfMemoryError` on JDK 17 to 21 | Never seen, and made less likely | `bin/weft` raises `GCLockerRetryAllocationCount` from 2 to 100. No test shows the fault |

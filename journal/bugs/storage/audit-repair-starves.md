# On a starved machine repair crawled, so f was not restored

**Found by** the audit, in its upgrade run on an overloaded machine ([381](../../fault-tests.md#381-the-audit-after-the-last-fixes)).

**How it showed.** 90 s after a wiped node was started, 135 segments still lacked a copy. The node gained two a second. In the simulator, with each node running for 1 ms in 45, 114 of about 430 were still missing after 60 s.

**Cause.** A broker had one order at a time. The copy of a small segment passes between threads, disks and nodes more than ten times, and on a starved machine each of those waits for a processor. So the count of segments set the time, and no rate in bytes could help.

**Fix.** Once repair has gone on for 10 s, a broker and a group of holders may each have eight orders, of 16 MiB together (`RepairLoad`). They share `repair.rate` and the background budget. A segment larger than that still goes alone, in steps of up to 2 MiB, which bounds the memory.

**Test.** `BackgroundWorkTest.manySmallSegmentsAreRepairedWithinAMinute`, whose repair now ends in 25 s. The audit's run on an overloaded machine was not repeated for this entry.

**Cost.** A long repair can have eight steps under way, so its bursts are larger, and it can pass a broker's `retention.bytes` by the orders under way. Reasoned, not measured. Short repairs are as before. It starts at format 3, since older brokers refuse a second order, so a repair during an upgrade is still slow.

# One user's wide group took away every group's lag

**Found by** an independent test of rights and limits.

**How it showed** With one Kafka group of 28,672 partitions, `weft_group_lag` was gone for all groups, and `weft groups list`
failed.

**Cause** The client halved a refused question until one group was left, and then failed the whole call. The same happened from
about 16,000 topics times members.

**Fix** A single group that is refused is asked for without its members' shares. If that is refused too, its lag is the bound
from its positions, marked as inexact. `LagCounter` also stops making backlogs once the share is passed, where it made up to
262,000 for each of 32 groups first.

**Test** `ReturnedMemoryTest.aGroupThatIsTooWideToCountCostsNoOtherItsLag`.

**Cost** Such a group's lag is an upper bound. Programs and commands need the new client. The page and the metrics need only the
new node.

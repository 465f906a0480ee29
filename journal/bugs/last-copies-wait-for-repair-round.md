# In a large cluster, segments with one copy left waited for all other repairs

**Fixed.** Found by reading the change that bounded the leader's planning of repairs. No release has it.

**How it showed.** Of 450 simulated brokers two died. A thousand groups of holders had two copies left, and one group of ten segments had one. When 900 copies had been made, some of those ten still had only their last.

**Cause.** A tick plans about 70 copies at that size, so a round through all groups in need takes many ticks. A group got one order in each round, however few copies it had.

| Option | Why not, or why |
| --- | --- |
| Give a group another turn when its order is done, on paper | A turn that meets a busy broker gives no order, and most brokers are busy in a large repair |
| Begin a new round in each tick, on paper | It sorts all groups each time, and those that cannot be repaired would keep the others from their turns |
| **Groups with fewer copies than others get a turn in every tick** | They take at most half of the tick, so the round still ends |

**Test.** `RepairRoundsTest.lastCopiesDoNotWaitForTheRoundToComeBack`.

**Cost.** While such groups remain, the others may be planned half as fast. A round that fits in one tick is unchanged.

# A leader that is cut off from the brokers, but not from the voters, keeps the lead and declares all brokers dead

**Fixed.** An independent test of ordering found it. Nothing was acknowledged for 31 s, and the status blamed three healthy brokers.

**Cause.** A leader that reaches most voters condemns nodes on its own word. `SlowNodeDetector` should hand the lead over first, but it measures only after trouble with voters or shards' owners, and never measures dead members.

**Fix.** A node that hears no news from the leader [tries its link](../stalled-work.md), and reports through the other voters. That takes less time than the leader's verdict, and works for a node that is dead or has not joined.

**Test.** `StalledWorkTest.theLeaderIsCutOffFromTheBrokers`, `anIdleLeaderHandsOverBeforeItCondemnsTheBrokers` and `aBrokerThatIsNeededStartsWhileItIsCutOffFromTheLeader`. On processes the stall was 1.8 s.

**Cost.** The brokers that watch the old leader may have it declared dead again and again while the cut lasts. It keeps its vote.

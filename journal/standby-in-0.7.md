# The standby's rules in 0.7

Independent tests found ten faults in the standby of 0.6. Most were a rule that a primary, a restore or a recovery had, and a standby lacked. These are the choices that were not obvious. None was measured against another: they were decided by what can be lost.

## One format for a pair

A cut holds the primary's parts as they are saved, and 0.6 had no second format to think of.

| Option | Why not |
| --- | --- |
| Each cluster raises alone | A standby of 0.6 cannot load a later part, and one of 0.7 would take over state that nothing had migrated |
| The standby raises first, and migrates when it takes over | After a switch the follower is the older one. So the usual way, to upgrade the standby, switch, and upgrade the other, would be refused |
| **Both wait until both can** | Chosen. The price is that an absent standby holds the upgrade up, as an absent member does |

A new standby begins in format 6, and asks for its primary's before any node joins. `PairUpgradeTest` has both orders.

## The window

The first plan lowered both ceilings, with a counter that fenced late questions, so that the hole would follow the window. That touched the one rule which keeps positions apart.
But a long hole costs nothing, and protects a standby that was detached unawares. So the standby's ceiling still never falls, and only the primary's does, which is always safe.

Making the window one of the cluster's settings was rejected. Those take the largest value, and ignore files once the log has a message, so a window that is lowered as 0.6's manual says would have been ignored.

Having the primary skip positions when it detaches would keep holes short. But a hole needs a new history, which ends every client.

## Room

| Option | Why not |
| --- | --- |
| Load the cut's trim ahead of the rest | The index's counts at the new start are in segments that have not come, so Kafka's offsets would be wrong |
| Force a trim of the standby's own | Its index would begin a generation that the next cut takes back |
| Start again as a new standby | It could not be promoted meanwhile |
| **Drop the segments, and leave the state** | Chosen. A reader of them waits, and only a promotion needs the trim |

A retained topic is copied out of the log just ahead of a trim. So the segments that a standby would drop may be its only copy of messages that the primary still keeps. It then stays behind and says why, since a lost message is worse than a late standby.

## The probe

The first probe was a question that the admin's change waited for. Clients repeat a change within a second, each repeat began the wait again, and no promotion ever ended while the primary was silent. Now the leader probes once, and refuses as passing meanwhile.

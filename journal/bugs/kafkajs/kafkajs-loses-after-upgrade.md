# kafkajs lost sent records until it had fetched metadata after an upgrade

**Found by** an independent test of the fixes.

**How it showed.** 15 s after an upgrade from 0.2 had ended, nine default producers sent to six partitions. Every `send()` resolved, and 6 of 54 records were not in the log. Under load, more
were lost at each restart during the upgrade.

**Cause.** Their metadata still named several leaders, and one of those refused its part. The next metadata names [one home](kafkajs-send-loses-records.md) for all partitions,
and kafkajs sends nothing more to a broker that has answered.

**Fix.** A record is dropped only if its part is not stored and the home has acknowledged another part. So two things are safe whatever else happens: for the home to refuse, and for any other
listener to store. Any listener now takes kafkajs's batches. For 30 minutes after an upgrade (`Upgrade.Ended`), each connection's first send also gets an error, which makes the client fetch metadata:
the home refuses it, and another listener stores it first (`StaleLeaders`). Times only choose which requests get those answers. A connection also keeps its last write when its sequence changes its kind at format 3.

With 54 busy or idle producers through the last restart, six runs lost nothing after the upgrade's end. In two of them a listener hung and died at the idle producers' first send.

An error does not stop the client's other sends from using the old leaders while it fetches. With 20 producers that sent every 400 ms while a listener hung, 88 of 180 sends lost a part.
So the home also closes the connection once, without storing or answering: any that was made before the upgrade's end, and the first of an idempotent producer whose id may be that old. No time limits this.
After a close kafkajs drops that broker with whatever it has acknowledged, and begins no send until it has new metadata. The same run now loses none, twice. A close is a refusal by the home, so it is as safe as one.

A producer without idempotence that connected to the home only after the end still lost parts, and on a busy machine it needed no fault for that. So node 1 now has a rack in kafkajs's metadata.
kafkajs then takes it for another broker, which has acknowledged nothing, and sends it the whole send. Only its seed stays the same broker. That has been connected before,
which shows in a first correlation id other than 0, so for 30 minutes node 1 closes such a connection too. Both steps only make the client send more again, so neither can lose a record.

| After a rolling upgrade, 36 or 72 idle producers without idempotence send every 400 ms | Records lost before | Now |
| --- | --- | --- |
| Node 3 hangs and dies | 688 of 3,888 | 0, in two runs |
| No fault, on an overloaded machine | 42 of 1,728 | 0 |

**Tried and failed**, on real nodes unless it says otherwise:

| Try | Result |
| --- | --- |
| Closing the home's connection for its age, as usual | That failed the fetch of metadata, and once made kafkajs mix up its brokers. For 15 s the connection's age is renewed instead. The one close now comes before any error has set off a fetch |
| The home's error after 500 ms for a busy client | Its retry fenced a part that was still queued elsewhere, of a send that the home had acknowledged before the end. It now waits 4 s |
| One error for each connection | 5 to 7 of 18 idle producers asked the hung listener for metadata, and retried with the old leaders. A retry that takes over 2 s gets the error again, three times at most |
| Other listeners refuse without storing (on paper) | Loses the send that straddles the upgrade's end |
| A stand-in closes such connections too (on paper) | It has two ids and a close drops one, so the seed can come back until no retry is left |
| Other listeners close them (on paper) | kafkajs then picks a new seed at random, which can be a home that has acknowledged a part |

**Open.** While a node of 0.2 runs, every listener has that release's bug, since all must name the same leaders. New ones cannot end it: the first node stops while all are old.
Afterwards a send can lose a part only if a listener fails before the client has new metadata, and its seed has acknowledged another part and then leads. Either the seed stands in for node 1,
or a close elsewhere makes node 1 the seed during that send. No metadata makes kafkajs forget its seed's answer. And without idempotence, its first connection to a broker is the same before and after new metadata,
so a listener that never acknowledged the one could not serve the other.

**Test.** `KafkaJsUpgradeTest`, in which `theHomeDoesNotAcknowledgeAPartOfASendThatIsMadeWhileTheFetchOfMetadataHangs` is expected to fail, `StaleLeadersTest`, `KafkaJsStandInTest.nodeOneAloneHasARack`, and
`KafkaJsTest.aSendThatGoesToEarlierLeadersIsStoredWhole`. That one used to write a single partition at three listeners within milliseconds, which the fence against late requests must refuse. It now gives each its own partitions.

**Cost.** In those 30 minutes each kafkajs connection's first send takes up to three retries and a few seconds, or 4.5 s if it was busy at the end. With `retries: 0` it fails. Parts of that send can be stored twice,
with idempotence only if the client was busy or has several under way. Otherwise an idempotent one [fails, though it is stored](kafkajs-equal-sends-lost-at-restart.md). Other clients that ask for metadata as kafkajs does see node 1's rack too. For 15 s, a request that the network holds up is not known as late.

**Since 0.4.** Nodes of 0.1 and 0.2 [no longer run beside newer ones](../../old-releases.md), so all of the above is deleted, with its tests, except that any listener takes kafkajs's batches.
What is left is the client's own fault: a process that keeps old leaders through the stop of the cluster can lose a part of its first sends. The upgrade's steps say to stop it.
`KafkaJsTest.aSendThatGoesToEarlierLeadersIsStoredWhole` still holds.

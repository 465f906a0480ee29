# kafkajs lost a topic of a `sendBatch()` if its home changed while it connected

**Found by** an independent test of the fixes.

**How it showed.** The home hung for 6 s while new producers connected to it, and another send of each fetched metadata. 30 of 30 calls for two topics succeeded with only the second stored, with or without idempotence.
Release 0.2 loses them too.

**Cause.** kafkajs looks up the leaders topic by topic, and connects in between. So the first topic went to the old home and the second to the new one.
The old home refused its part as late, or died. The retry skipped the new home, which had answered already.

**Fix.** The leader's id is always 1. The home is the listener with the lowest id, and if that is not node 1, it is listed under the id 1 as well. The same run now loses none of 30, with or without idempotence.

This is right whatever fails. kafkajs gives a broker all the partitions that it found under that broker's id. With one id, a request has the whole send, or
[no topics](kafkajs-sends-nothing-after-hang.md), which is never acknowledged. A send succeeds only if some request was acknowledged. The one exception is a client that
[knows other leaders from before an upgrade](kafkajs-loses-after-upgrade.md). An idempotent producer also has one lock for each id, so it now has one request under way even while it moves.

**Tried.**

| Try | Result |
| --- | --- |
| The constant id alone | 2 of 24 busy idempotent producers sent nothing more after node 1 had returned. kafkajs gives its seed broker the id of any new entry with its address. It did so during a request, and so never released the lock of the id 1 |
| A stand-in also closes each idempotent producer's first connection (`DisconnectedOnce`) | Chosen. kafkajs then picks a seed that it also knows under its own id, which is not entered anew. None of 48 stopped, over seven returns each |
| Node 1 coordinates groups, as before | After its return, consumers took the stand-in for their coordinator until they crashed. It now coordinates only if it is the only listener |
| A home for each client id, under an id that no node has (on paper) | A healthy cluster would show one broker too many, and `listGroups()` some groups twice |
| The same, under the id of that client's usual home (on paper) | kafkajs drops a closed address's lowest id. Unless that is the leader's, the seed is left with the wrong id |
| A new id or rack at each move (on paper) | kafkajs then forgets who has answered, except for its seed |

**Test.** `KafkaJsStandInTest`. It replaces `KafkaJsHomeTest.aSendThatIsSplitBetweenTwoHomesIsStoredWholeOrNotAcknowledged`, which split a send by hand, as kafkajs no longer can. `andIsStoredWholeOnceTheNewHomeHasAcknowledgedIt` asks the same of a send that is split by the listeners' own metadata.

**Cost.** One listener carries all that kafkajs does, whatever its client ids, and so for others that ask for metadata as it does. The other listeners carry all groups, and those of node 1 move when an upgrade ends. While node 1 has no listener, they see the home twice, `listGroups()` repeats its groups,
and each idempotent producer's first send there takes a retry. When node 1 returns, kafkajs drops its connection to the stand-in, which can lose the answer to a send that had been queued.
kafkajs can still mix up its brokers if its seed's connection closes while it fetches metadata. Its sends then fail, and none is reported as done.

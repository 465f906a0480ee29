# After a restore, one absent node kept the others' replaced keys good

**Found by** a review of [the fix for swapped keys](restore-with-swapped-keys-revokes-one.md).

**How it showed.** In a test of the root's table, a restored node joined with a new key and another was removed. Neither old key was revoked while a third node stayed away.

**Cause.** Every key of the backup was kept until all of its nodes had joined or been removed.

**Fix.** The root keeps one key for each node that is still away, and no other. A node that first joins with an absent node's key leaves its own to that node, so nodes can
still pass their keys round in any order. Any other replaced key, and a removed node's, is revoked at once.

**Test.** `NodeKeysTableTest.aNodeThatStaysAwayAfterARestoreKeepsNoOtherKeyGood` and `restoredNodesMayPassTheirKeysRoundInAnyOrder`.

**Cost.** If one restored node got a new key and another got its old one, the second had to join first. That [locked voters out](restore-on-new-host-revokes-voters-key.md), so such keys now last until every node has joined.

**No rule of the root's can do better.** The state in which one test wanted a key revoked is one in which a late node may still bring it, and a revocation is for good.
So the operator is asked: `weft status` names the nodes that are away and counts the keys, and `weft admin keys --revoke --keep CERTIFICATE` ends all but those that stay.
`RestoredKeysTest.theOperatorIsAskedAboutTheOldKeyWhileAVoterStaysAway` replaces that test, and `NodeKeysTest.theOperatorSaysWhichKeysStayForARestoredNodeThatIsAway` runs the commands.

**Not chosen.** `weft restore` could ask, but it runs once for each node, and the voters' logs must come out alike. It could refuse another node's key, but the manual lets nodes swap hosts.

# After a restore, one absent node kept the others' replaced keys good

**Found by** a review of [the fix for swapped keys](restore-with-swapped-keys-revokes-one.md).

**How it showed.** In a test of the root's table, a restored node joined with a new key and another was removed. Neither old key was revoked while a third node stayed away.

**Cause.** Every key of the backup was kept until all of its nodes had joined or been removed.

**Fix.** The root keeps one key for each node that is still away, and no other. A node that first joins with an absent node's key leaves its own to that node, so nodes can
still pass their keys round in any order. Any other replaced key, and a removed node's, is revoked at once.

**Test.** `NodeKeysTableTest.aNodeThatStaysAwayAfterARestoreKeepsNoOtherKeyGood` and `restoredNodesMayPassTheirKeysRoundInAnyOrder`.

**Cost.** If one restored node gets a new key and another gets its old one, the second must join first. Otherwise it is refused, and needs a new certificate, as in release 0.2.
The root cannot tell that node from somebody who has stolen the replaced key.

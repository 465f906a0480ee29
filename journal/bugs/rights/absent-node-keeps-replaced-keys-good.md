# After a restore, one absent node kept the others' replaced keys good

**Found by** a review of [the fix for swapped keys](restore-with-swapped-keys-revokes-one.md).

**How it showed.** In a test of the root's table, a restored node joined with a new key and another was removed. Neither old key was revoked while a third node stayed away.

**Cause.** Every key of the backup was kept until all of its nodes had joined or been removed.

**Fix.** The root keeps one key for each node that is still away, and no other. A node that first joins with an absent node's key leaves its own to that node, so nodes can
still pass their keys round in any order. Any other replaced key, and a removed node's, is revoked at once.

**Test.** `NodeKeysTableTest.aNodeThatStaysAwayAfterARestoreKeepsNoOtherKeyGood` and `restoredNodesMayPassTheirKeysRoundInAnyOrder`.

**Cost.** If one restored node got a new key and another got its old one, the second had to join first. That [locked voters out](restore-on-new-host-revokes-voters-key.md), so such keys now last until every voter has joined.

**Open.** An absent voter or spare still keeps those keys good: the root cannot tell it from somebody who has stolen one. `weft admin revoke` ends one at once.
`RestoredKeysTest.theOldKeyEndsWhileAVoterStaysAway` is expected to fail.

**What a fix needs.** No rule of the root's will do: the state in which that test wants the key revoked is one in which a late voter may still bring it, and a revocation is for good.
`weft restore` could refuse another node's key, but the manual of 0.4 lets nodes swap hosts. Or the handshake could admit such a key only with a secret from the restored folder. Neither has been built.

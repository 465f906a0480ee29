# A restore was suspected of revoking a shared key that an absent node still needs

**Found by** a reading of `NodeKeys`.

**Why it does not happen.** The root keeps one key for each node that is away, and revokes none that it keeps. If the hosts have the backup's keys, each as often as the backup had it,
then after every join the kept keys are just those on the absent nodes' hosts.

**What remains.** A key may be given to more nodes than had it in the backup. If all that have joined with it give it up before the last one joins, it is revoked, and that node needs a new certificate.
The root cannot tell this from a swap of keys followed by the replacement of a stolen one. It is [the cost](absent-node-keeps-replaced-keys-good.md) of revoking replaced keys at once.

**Test.** `NodeKeysTableTest.aSharedKeyLastsUntilEachRestoredNodeThatHasItHasJoined`.

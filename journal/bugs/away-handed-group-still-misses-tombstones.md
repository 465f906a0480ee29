# A group that had never committed missed tombstones untold if it sought first, or read before any topic was kept

**Fixed.** An independent test of [the fix for such groups](model-group-without-commit-misses-tombstones.md) found three cases that it missed. Reading the code gave the last two.

| The member | Cause |
| --- | --- |
| Its handler threw | The group was told only after the poll's delivery |
| It sought before its first poll | Sought slots were left out of the commit that told the group, since it would store the seek |
| It read before the cluster had a kept topic | That commit was sent only in a cluster with an archive |
| Its group had committed, but before the topic was created | That commit was sent only for new groups |
| It committed a `seek(e.start())` to position 0 | A group at 0 counted as new |

**Fix.** [A request of its own](../first-deliveries.md) replaces that commit. A seek past a loss keeps a mark of how far the reader had seen.

**Tests.** `LaterLossesTest`: `aGroupWhoseHandlerThrewIsNotNew` and the two after it, `aGroupThatStandsBeforeATopicsCreationHasSeenWhatItWasHanded` and `norDoesACommittedSeekThere`.

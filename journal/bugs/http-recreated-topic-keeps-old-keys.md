# A conditional topic that was deleted as empty keeps its old keys when it is created again

**Fixed.** An independent test of the HTTP interface found it.

A conditional topic lost its only message to a forced trim, and was deleted and created again. The old key still conflicted, and after a restart unused keys failed as too old.

**Cause.** Deleting an empty topic raised no floor, so the new topic's origin was the old one's.

**Fix.** Once the root has found the topic empty, it raises the floor to the deletion's position.

**Test.** `EmptyTopicDeletionTest.theKeysOfAConditionalTopicAreFreeAfterwards`.

**Cost.** None. A topic that 0.4 deleted as empty has no such floor: delete its successor once more to free the keys.

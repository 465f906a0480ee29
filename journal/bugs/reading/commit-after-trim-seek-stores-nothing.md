# Just after the seek that follows a trim, a commit of earlier work succeeded and stored nothing

**Found by** an independent test of the fixes, in a recorded history.

**How it showed.** A member had work in hand, met a trim and called `seek(e.start())`. It then committed that work's position, and the next owner got 258 of those messages again. Nothing was skipped.
Release 0.2 throws `IllegalArgumentException` there.

**Cause.** [That seek](trim-seek-skips-dropped-work.md) began every slot again, like a rewind. A position counted for such a slot only once the current pass had got that far, and the commit succeeded either way.
The same silence followed a rewind, a rewind and then a rebalance, and the return of slots that had all been lost.

**Fix.** The seek after a trim is no rewind (`Share.resume`): it reads uncommitted messages again, and earlier positions count as if it had not happened. That is right whichever pass a position is from. If it is from before
the seek, the application says that the work is done. If it is from after it, all of the slot's uncommitted messages below it have been handed over again.

A slot that was sought, or has come back, is left out of a commit until some pass since then has reached the position. If that leaves no slot, the commit fails as in release 0.2: with `IllegalArgumentException`
after a seek of all slots, and otherwise as `FENCED`.

Two cases remained in which a commit succeeded and counted for no slot at all. Release 0.2 stores the position in both.

- **After a rewind below where the member began**, a position that both passes gave stored the rewind. It now counts (`Share.committed`). That is right for either pass: all from where the group stands up to that position has been dealt with,
  and all from the rewind on has been handed over again. A late commit can so end a replay that is in hand, as it can after any other rewind.
- **After all slots were lost with work in hand**, it cannot count, since that work may have been dropped. The commit now fails as `FENCED` if it names the last message that was handed over, or a later position.

**Test.** `ChosenCommitTest.aCommitJustAfterThatSeekCountsForKeysHeldAllAlong`, and the nine tests after it.

**Cost.** An application that drops its work at a trim must not commit that work's positions. One that commits only chosen positions can get `FENCED` after its keys have come back, until a new message arrives or it calls `commit()`. It needs a new client.

**Left open in 0.3.** A position that was given both before and after slots began again still counts as the first, [since the two cannot be told apart](idle-position-commit-skips.md).
Its commit succeeds and stores nothing for the slots that were gained in between. Messages come again, and none is skipped.

A later recorded history showed it on real processes. A member was handed position 28,103, gained 42 slots, met a trim, dropped its work and was handed 28,103 again.
It committed 28,104, which was stored for its earlier slots alone. Seven of the gained slots then moved, and their next owner got messages below that position again.

`ChosenCommitTest.aCommitOfAPositionThatWasGivenTwiceStoresTheKeysGainedBetweenOrFails` was expected to fail. It makes the same calls as `aLateCommitAfterTheSeekThatFollowsATrimDoesNotCountForKeysGainedSince`,
in which storing those slots would skip messages. So a commit that names only a position has three possible outcomes, and each breaks a promise.

| Outcome | What it does |
| --- | --- |
| Store it for the gained slots | The member whose work is late skips messages |
| Fail | That member's commit must count "for the keys that the reader had then", and the manual of 0.2 says that the first time counts. And a loop that commits each message is thrown out of its list. If it polls again, as that manual says for `FENCED`, its next commit passes the rest: a repeat becomes a skip. A handler would get the same message for good |
| Store it for the earlier slots | The member that dropped its work has messages repeated, if it stops or loses the slots before it commits a newer position |

The client takes the third, which alone can skip nothing. It fails only where no slot counts and no loop can be cut short.

A last review tried [what settled rewinds](commit-after-rewind-fenced.md): store what the commit would have stored had it come at once. It does not carry over. There both passes had the same slots, so they agree.
Here the first pass never had the gained slots, and no seek of the application's has passed their messages. That they were handed over is not enough, since their work may have only begun.
The two tests differ in nothing that the client sees: not in a call, an argument or a time. Only a commit that names its pass, such as by a token that comes with the message, could tell them apart, and that would be a new interface.

**Fixed in 0.4.** That interface is the [receipt](../../receipts.md). A bare position now takes the second outcome, and fails as `INVALID`.
The test is `ChosenCommitTest.aPositionThatWasGivenTwiceIsRefusedAndItsReceiptStoresTheKeysGainedBetween`.

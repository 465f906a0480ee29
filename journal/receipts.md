# How does a commit say which work is done?

**Problem.** In 0.3 a commit was "all that was returned" or a bare position, and the client guessed the rest. Two bugs came with proofs that no guess can be right:
[a commit in `close()` passed failed work](bugs/reading/close-still-commits-unhandled.md), and [a position that was given twice stored nothing for new keys](bugs/reading/commit-after-trim-seek-stores-nothing.md).
Each proof is a pair of programs that make the same calls and need different results. So the calls had to change.

**Choice.** A receipt is a position and a `Pass`: a number, the slots, and where each began. It counts for the slots that have been read without a break since that pass.
That needs no history, so the rules for slots that came back or were abandoned are gone, and so is the list that watched its own iterator. The old calls stay where they are exact, and are refused elsewhere.

All of these were weighed on paper. Only the choice was built, and nothing was timed.

| Question | Choice | Not taken |
| --- | --- | --- |
| Where is a poll's receipt? | `reader.receipt()`, which serves handlers and empty polls too | A list with `receipt()`. A new return type breaks every program that is not compiled again |
| When is a position in doubt? | If the first and the last pass that gave it differ in a slot that it would move | Whenever two passes gave it. That refuses the retry of a batch after a seek, where both readings agree |
| What has a pass given? | All up to its last message, as before | The exact positions. It costs a write for each message, and a position of the program's own choice could be put in the wrong pass, and skip. One message's end is often another's position, so a lagging member would still be refused often |
| What does a commit in doubt store? | Nothing | The lesser reading, and then fail. Programs that ignore their futures would get on as before, but a refused call would have had an effect |
| With which code? | `INVALID` | `FENCED`, whose advice is to poll again |
| A receipt from before a seek back? | It leaves those slots out | Counting it once reading is there again, as for a position. That ends a replay, and only a position needs it |

One case needed care, since the loop that commits each message must go on working. Its commit of the last message is fenced, the slots come back, and the same message comes again.
Its position is then from either pass. But the program has already said that this message is done, and nothing else was handed over, so the later pass is safe (`Passes.hand`).
That does not hold for a commit in a listener, which may just have dropped the work.

**Cost.** A copied message has one more object, of 24 bytes. A member that commits only in its listener, or positions from behind its polls, must change.
`Passes` stays, for bare positions alone.

**Test.** `ChosenCommitTest`, `ReadingManualTest`, and `MemberModelTest`, whose lagging members commit positions or receipts at random.

## Finished members

[A finished member was given keys that nobody read](bugs/reading/finished-member-keeps-keys.md). It now tells its group the generation that it has read to the end.

- The plan was a flag in the heartbeat. But the heartbeat is nested in a record of 0.3, and cannot grow. So it is a request of its own, in order with the member's commits.
- A flag would not do either. Slots can be assigned while the report is on its way, and the generation tells which those are.
- "No more slots" cannot hold if all members have finished: the last worker must get a failed one's keys. They are then spread over the finished, and the first that polls takes the unread ones from the rest.
- The first draft balanced evenly once all had finished. That would move read slots at the moment that the last worker ends, so now only slots with no member move.
- A finished member still gives up what is beyond its share, or a member with a later end would get nothing.

## Deleted groups

[Fence 0 brought a deleted group back](bugs/reading/deleted-group-takes-its-old-fence.md), and [a fence for each name filled the memory](bugs/reading/deleted-groups-fill-memory.md). Now every deletion raises one fence of the bucket.
Kafka's expired groups had that already, and the rule for a bucket's ninth deleted Kafka group is gone.

- A group that readers create begins at that fence too. Otherwise a reset would let the stale writer in.
- Programs may choose any fence, and one deletion under `Long.MAX_VALUE` would close the bucket for good. So a fence over 2^52 above the bucket's stays under its own name.
- Asking for a fence changes nothing, so two programs can get the same. A new number for each question would cost a record, and would not spare the first commit its race with a neighbour's deletion.
- The bucket's fence first counted towards its room. Its 12 bytes then kept out the 64th group, which a test showed.

## Catching up

`while (position() < end) poll(t)` slept for all of `t` if the last messages were of other topics.

| Option | Why not |
| --- | --- |
| Return whenever the position moves | A filtered reader of a busy log would wake for each epoch, and programs that take an empty poll for idleness would stop early |
| `pollUntil(position, timeout)` | It is plainer, but the loops that exist stay slow, and each form of poll needs a twin |

So a poll returns at the end that its client last got from `bounds()`, and only if the program has just asked for `position()`. That is at most one early return for each such end and pass.
A loop that waits for a position from elsewhere, such as an acknowledgement of another topic, still sleeps.

## What each commit stores, as of 0.6

A receipt is good for as long as its reader is open.

| Case | What happens |
| --- | --- |
| A later receipt has been committed | Nothing moves back. That takes a `seek` |
| Keys have come or gone since | It counts for those of its slots that the reader has held ever since |
| You have sought to a position before it since | It leaves out the slots that you moved, so it does not end their replay |
| That leaves no slot | `FENCED` |
| You have sought to a later position, or called `seek(e.start())` or `seek(position())` | It counts all the same. What the seek left out is passed once all that was returned before it has been committed |
| Another reader gave it | `IllegalArgumentException` |

`commit(position)` takes only positions that the reader gave, in the order in which it gave them, which is not always rising. It then works as a receipt does, except in these cases:

| Case | What happens |
| --- | --- |
| The reader has not got that far | `IllegalArgumentException`. To pass over messages, `seek` and then `commit()` |
| Keys were gained, the reader has passed the position both before and since, and the two passes would store different things | `INVALID`, and nothing is stored |
| You have sought back since | It counts for those slots once reading has got that far again, and so ends a replay that is still in hand. Until then it is an `IllegalArgumentException`, if you moved all slots |
| Some slots were further ahead | It stores only that position for them, so call `commit()` after a whole poll |

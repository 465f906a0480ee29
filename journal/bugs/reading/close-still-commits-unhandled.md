# A listener's commit in `close()` can still pass messages that were not handled

**Found by** an independent test of the fixes.

**How it showed.** With the manual's listener and work that throws once, a restart handled only 760 of 1,000 messages if the work ran in a parallel stream, and 16 if the loop had
sought one slot. Release 0.2 does the same.

**Cause.** [The first fix](close-commits-unhandled.md) tells from the list's iterator whether the work is done. A parallel stream emptied that iterator before its work began,
and a seek of any slot forgot the list.

**Fix.** Both cases that were found are fixed. A seek no longer forgets the list, and the commit stores where each slot was before that poll (`Share.finishEarlierPolls`). The list splits itself for a parallel stream,
and each part counts only once the work on its last message has returned. The manual's listener now commits only if the loop's work has ended, so it skips nothing however the list is used.

**Left open in 0.3.** A listener that commits unconditionally, with work that fails after the list was copied. A sorted stream copies it, and so does `forEachOrdered` in a parallel one. No rule in the client can fix that. Take this loop in a `try` with resources:

```java
List<Message> rows = new ArrayList<>(reader.poll(timeout));
database.save(rows);
```

1. In one run `save` returns and the loop ends. In another it throws.
2. The client gets the same calls in both: the poll, a whole iteration, `close()`, and the listener's `commit()`. Java does not tell `close()` of an exception. So any rule stores the same in both.
3. The first run follows the manual of 0.2 to the letter. Its commit "stores that everything returned so far has been dealt with", it "still counts" in `close()`, and such members see nothing twice. So the poll must be stored.
4. So it is stored in the second run too. That run does not follow that manual, whose listener commits "after finishing the work in hand". It tells the client something untrue.

Allowing repeats does not help. These are the rules that need no look at the list:

| In `close()`, `commit()` | Still skips if | What it breaks |
| --- | --- | --- |
| Stores all that was returned, as in 0.2 | Any work has failed | Nothing |
| Leaves out the last poll | Work is gathered over two polls or handed to other threads, and then fails | It succeeds and stores less than it says. Each orderly stop repeats a poll, and a job whose messages fit one poll never gets on |
| The same, unless `isFinished()` or `position()` was called since | That too, or the work calls one of them | The same, for loops that end by a flag |
| Stores nothing, or throws | Never | A member that commits only in its listener repeats all since the last rebalance |

Only the last skips nothing, and it withdraws the promise. So the client keeps the first, with a net: where it has seen that the list was not gone through, it leaves that poll out. The net only ever stores less than was asked, so it causes no skip.

**Test.** `PolledMessagesTest`, and in `ReadingManualTest`: `aServiceWhoseWorkFailsSkipsNothing` with a loop that seeks, `norDoesOneThatWorksInAParallelStream` and `theManualsListenerCommitsExactlyWhatWasSavedHoweverTheListIsUsed`.
`norDoesOneWhoseStreamTakesAllMessagesBeforeItsWorkBegins` and `norDoesOneWhoseWorkFailsOnACopy` were expected to fail. The second makes the same calls as `aListenerThatFinishesCopiedWorkCommitsAllOfItInAClose`,
but for `isFinished()`, so they are the two runs above.

**Cost.** A parallel stream that leaves parts of the list out, as `skip` can, has its last poll repeated after a close.

**Tried and failed.** Never counting the last poll in a close was built and undone. It skips nothing, but every member that commits only in its listener, as the manual of 0.2 shows,
repeated a poll at each orderly stop. That broke two promises, `RebalanceTest.membersThatCommitOnlyWhenKeysAreRevokedSeeEachMessageOnce` and the audit's members.

A stream of the client's own could see an exception that passes through `sorted().forEach(...)` or `forEachOrdered`. It was not built: a dynamic proxy would wrap the checked exceptions of other JVM languages, a class would forward over 40 methods,
and neither sees `sorted().toList()` with a loop after it.

`close()` could read its caller's bytecode, to see whether it is called from an exception handler. That was not built: it misses a `catch` inside the `try`, Kotlin's `use`, and any framework that closes the reader.

**Fixed in 0.4.** The last row of the table, with a way out: a listener commits a [receipt](../../receipts.md), and `commit()` in `close()` is refused while anything is uncommitted. The net is gone.
The tests are `ReadingManualTest.aServiceWhoseWorkFailsSkipsNothing`, with sorted and copied lists too, and `aCommitOfAllInACloseIsRefusedIfWorkMayHaveFailed`.

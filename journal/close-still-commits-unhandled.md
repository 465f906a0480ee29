# A listener's commit in `close()` can still pass messages that were not handled

**Found by** an independent test of the fixes.

**How it showed.** With the manual's listener and work that throws once, a restart handled only 760 of 1,000 messages if the work ran in a parallel stream, and 16 if the loop had
sought one slot. Release 0.2 does the same.

**Cause.** [The first fix](clients-close-commits-unhandled.md) tells from the list's iterator whether the work is done. A parallel stream emptied that iterator before its work began,
and a seek of any slot forgot the list.

**Fix.** Both cases that were found are fixed. A seek no longer forgets the list, and the commit stores where each slot was before that poll (`Share.finishEarlierPolls`). The list splits itself for a parallel stream,
and each part counts only once the work on its last message has returned. The manual's listener now commits only if the loop's work has ended, so it skips nothing however the list is used.

**Open.** A listener that commits unconditionally, with work that fails after the list was copied, as a sorted stream does. The client cannot fix that. Take this loop in a `try` with resources:

```java
List<Message> rows = new ArrayList<>(reader.poll(timeout));
database.save(rows);
```

In one run `save` returns and the loop ends. In another it throws. The client gets the same calls in both: the poll, a whole iteration, `close()`, and the listener's `commit()`. Java does not tell `close()` of an exception.
In the first run the commit must count, since it "stores that everything returned so far has been dealt with", a commit in `onRevoked` "still counts" in `close()`, and orderly members see nothing twice.
In the second it must not, if the group is to skip nothing. No rule gives both. The client does what the call says, and only the application knows that it is untrue.

**Test.** `PolledMessagesTest`, and in `ReadingManualTest`: `aServiceWhoseWorkFailsSkipsNothing` with a loop that seeks, `norDoesOneThatWorksInAParallelStream` and `theManualsListenerCommitsExactlyWhatWasSavedHoweverTheListIsUsed`.
`norDoesOneWhoseStreamTakesAllMessagesBeforeItsWorkBegins` is expected to fail.

**Cost.** A parallel stream that leaves parts of the list out, as `skip` can, has its last poll repeated after a close.

**Tried and failed.** Never counting the last poll in a close was built and undone. It skips nothing, but every member that commits only in its listener, as the manual of 0.2 shows,
repeated a poll at each orderly stop. That broke two promises, `RebalanceTest.membersThatCommitOnlyWhenKeysAreRevokedSeeEachMessageOnce` and the audit's members.

A stream of the client's own could see an exception that passes through `sorted().forEach(...)`. It was not built: a dynamic proxy would wrap the checked exceptions of other JVM languages, a class would forward over 40 methods,
and neither sees `sorted().toList()` with a loop after it.

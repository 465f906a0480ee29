# Once compaction is switched off, the repeat of a stored conditional POST gets 409

**Fixed.** Found by an independent check of a record of clients' requests.

**How it showed.** The first attempt had been replaced, compacted and trimmed. After `compact=false` its repeat was told that it had lost.

**Cause.** `ConditionalPublish` asked whether the topic is compacted now.

**Fix.** It also asks its scan whether the files that it read have been compacted. The answer is then 504.

**Test.** `HttpRepeatsTest.norIsOneThatWasCompactedBeforeThatWasSwitchedOff` fails without the fix.

**Cost.** None.

# In a healthy cluster, conditions that were too old ended with an unknown outcome

**Fixed.** Found by an independent test of the HTTP API.

**How it showed.** Of 5,000 such calls after a restart, 427 were unknown and not lost.

**Cause.** A call asks its shard again while it searches. If the search then failed, the call ended with that copy unanswered. Answers after a batch's first were not counted at all.

**Fix.** The call waits up to 10 s for its copies, and `KeyedSender` counts every answer. Waiting for only the next answer was tried first, and still left some unknown.

**Test.** `OldConditionsTest.manyConditionsThatAreTooOldAreAllLostAndNoneUnknown`.

**Cost.** After a broken connection, such a call takes 10 s longer to end as unknown.

# A conditional POST with an Idempotency-Key is stored twice if its topic is deleted and created again

**Open.** Found by an independent check of a record of clients' requests. It is fixed for as long as the log has the first attempt.

**How it showed.** After the deletion a repeat got 404, "lost". After the creation it was stored again.

**Cause.** A repeat is known by its conflict with the first attempt, and a deleted topic's messages conflict with nothing.

**Fix, in part.** If the condition reaches into a deleted topic of that name, the gateway first searches the log there for its own attempt.

**Test.** `HttpRepeatsTest.aRepeatFindsItsFirstAttemptInADeletedTopic` fails without the fix. `norIsItStoredAgainOnceTheLogHasTrimmedThatAttempt` is expected to fail.

**Cost.** Each conditional POST with a key asks the root for its topic first. One whose position lies before a deletion also reads its key's slot in the old topic, until the log is trimmed.

**Open.** Once the log has trimmed the first attempt too, nothing tells the repeat from a new request, and it is stored. These options were not built:

| Option | Why not |
| --- | --- |
| Answer 504 to a condition that reaches into what is gone | It refuses every new key with position 0 in that topic, for good |
| Do so only for `name.expiry` after the deletion | A topic that was created again would still refuse them for a day |
| Keep the outcome under a name | A name is not written in one step with a conditional batch, and every such request would take one |

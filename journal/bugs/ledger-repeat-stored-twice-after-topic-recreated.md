# A conditional POST with an Idempotency-Key is stored twice if its topic is deleted and created again

**Fixed.** Found by an independent check of a record of clients' requests.

**How it showed.** After the deletion a repeat got 404, "lost". After the creation it was stored again.

**Cause.** A repeat is known by its conflict with the first attempt, and a deleted topic's messages conflict with nothing.

**Fix.** If the condition reaches into a deleted topic of that name, the gateway first searches the log there for its own attempt.

**Test.** `HttpRepeatsTest.aRepeatFindsItsFirstAttemptInADeletedTopic` fails without the fix.

**Cost.** Each conditional POST with a key asks the root for its topic first. One whose position lies before a deletion also reads its key's slot in the old topic, until the log is trimmed.

**Limit.** Once the log has trimmed the first attempt too, the repeat is a new request. To refuse it would refuse every new key with position 0 in that topic, for good.

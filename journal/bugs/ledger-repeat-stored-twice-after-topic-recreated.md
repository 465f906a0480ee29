# A conditional POST with an Idempotency-Key is stored twice if its topic is deleted and created again

**Fixed.** Found by an independent check of a record of clients' requests.

**How it showed.** After the deletion a repeat got 404, "lost". After the creation it was stored again.

**Cause.** A request's only record is its message. A repeat is known by its conflict with the first attempt, and a deleted topic's messages conflict with nothing.
Release 0.5 searched the deleted topic for as long as the log had it. After a trim, "cannot look" became "not found".

**Fix.** Deleted counts as expired. If the condition reaches into a deleted topic, the gateway searches what the log has of it. If it finds no attempt there, and the condition
also reaches into a trimmed part that may be younger than `name.expiry`, the answer is 504, with the position to name for a new request.

The age comes from the clock of topics' retention, which is running time and errs on the young side. It now also runs while the cluster has a conditional name and messages that have not expired.
So nothing new is stored, and a log that keeps `name.expiry` or more refuses nobody.

An independent test then found the race that this left: the topic is deleted and created between the search and the publish. Through a paused node, 5 of 150 requests were stored twice, and others got 404.
The client raises a condition past a deleted topic by itself, so the gateway now tells it how far it has searched. If the topic begins later, or is gone, the gateway searches again.

**Tests.** In `HttpRepeatsTest`, `norIsItStoredAgainOnceTheLogHasTrimmedThatAttempt` fails without the fix. Its neighbours cover a partial trim, and the expiry.

**Cost.** Each conditional POST with a key asks the root for its topic first. One whose position lies before a deletion also reads its key's slot in the old topic, or asks the root for the age.
A cluster with a conditional topic commits two small commands a second, as one with a topic's `retention.time` does. Messages from before the upgrade count as new at the upgrade.

| Option | Why not |
| --- | --- |
| Answer 504 to any condition that reaches into what is gone | It refuses every new key with position 0 in that topic, for good |
| Do so for `name.expiry` after the deletion | A topic that was created again would refuse them for a day, however long the log is |
| Stamp the deletion, and judge the log's start by its age too | It is the same rule with two ages. The age of the last position that is both deleted and trimmed needs no stamp |
| Keep the ages in the leader's memory | Each new leader would begin the day again |
| Keep the topic's files for a day | A deletion would no longer free them |
| Keep the outcome under a name | A name is not written in one step with a conditional batch, and every such request would take one |

# A retry of a trimmed batch gets the offset -1

**Open.** Release 0.2 promised that a retry gets its first offset, and never -1. That was easy while an offset was a position. Now it is a count, which the index works out from digests,
and a trim deletes those. So a batch that is trimmed between its ordering and its answer is acknowledged with -1. It is stored once and in order. The audit met 82 such records, with a retention of seconds and a long outage.

The audit's rule was first changed to allow that. A second reader rejected the change, since the promise stands, and the rule is back. So the audit's scenarios with short retention fail whenever this happens.

| Option | What it costs |
| --- | --- |
| Let the retry time out | A definite success becomes an unknown outcome |
| Hold trims for unanswered batches | Nobody knows that a client has its answer, and a full disk cannot wait |
| Note the counts of producers' kept outcomes before a trim, as is done for groups' commits | A replay for each trim, and room in the root. This is the one to try |

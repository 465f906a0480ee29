# A node whose log output is blocked takes shards and never serves them

**Fixed for the log. Open for other hangs.** Found by trying another project's bug reports on Weft.

**Cause.** The logger wrote on the calling thread, so a full pipe stopped the shard's loop. Another thread answered the pings, so nothing failed over.

**Fix.** `LogOutput` queues up to 1 MiB of lines for a thread of its own, drops whole lines beyond that, and says how many. A node that stops waits a second for them at most.
A logging library with a queue would have changed the documented option for the level. A node that is killed can lose the lines of its last moment.

**Test.** `LogOutputTest`.

**Open.** A role whose loop hangs for another reason is still not failed over while the node's other threads answer. No such reason is known, so it has no test. It belongs with one judge of progress for all roles.

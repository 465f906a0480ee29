# A node whose log output is blocked takes shards and never serves them

**Fixed.** Found by trying another project's bug reports on Weft.

**Cause.** The logger wrote on the calling thread, so a full pipe stopped the shard's loop. Another thread answered the pings, so nothing failed over.

**Fix.** `LogOutput` queues up to 1 MiB of lines for a thread of its own, drops whole lines beyond that, and says how many. A node that stops waits a second for them at most.
A logging library with a queue would have changed the documented option for the level. A node that is killed can lose the lines of its last moment.

**Other hangs.** `HungLoops` gives each loop that serves connections a task twice a second. If one has not run it after ten ticks, the loop that answers pings waits for it too.
The node then looks paused, which every role already survives. Ending the process would make a long but sound task fatal, and a shorter limit would take roles from nodes that are only starved.

**Tests.** `LogOutputTest`, and `HungLoopTest`, in which a debugger stops the shards' threads.

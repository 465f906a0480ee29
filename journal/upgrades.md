# How does a running cluster change its formats?

## 277. One switch for an upgrade, and tags that outlive names

**Problem.** A voter of release 0.1 stops at a command or a part of a snapshot that it does not know, and any node drops a connection that
sends an unknown request. Histories, cluster settings, summaries, tags and the journal all need new ones, and a rolling upgrade must work.

| Option | Why not |
| --- | --- |
| Each feature finds out for itself | Six mechanisms, and every mix of them to test |
| The operator ends the upgrade with a command | Fixes for wrong answers would stay off until somebody remembered |
| A node reports its release in a new command | That command would stop the old voters. In the leader's memory alone, it is lost at each election |
| A mark in the upper half of the random number with which a process joins | Chosen. Both releases already commit and save that number. An old process passes for a new one once in 2^32 starts |

Only the last was built. A member that is down holds the upgrade up. Ignoring it would end an upgrade during a partition, and lock that node out.

**Tags.** A record's tag was the hash of its name, so renaming one changed the format. Each now states its number, which is that hash. A record
without one fails at first use. The fuzzer found one such use, its own: it sent replies as notices.

## Two reasons, as of 0.6

The command that raises the format names the incarnations that the leader saw, and does nothing if one has restarted since, perhaps on the old release. A cluster of format 1 or 2 is raised before its first leader answers anyone, because nodes of those releases cannot connect at all.

# Refusing releases 0.3 and 0.4

Format checks lie in 68 files, and format 6 puts a third kind of peer on the hot paths. So only 0.5 is to run beside 0.6, [as only 0.3 ran beside 0.4](old-releases.md). Two steps are written, and neither is in the product yet.

| Step | What it waits for |
| --- | --- |
| [Refuse older peers at the greeting](alternatives/refuse-peers-before-0.5.patch), and delete 0.3's credit, `LeadClaim` and `OldQuestions` | A pass of `audit/upgrade c8f3c50e`. With seed 977322 it failed as `stuck` after the first node's restart, on four cores that builds and tests shared. The root's lead had been changing before any node was upgraded, so starved processors are the likely cause, but that is not shown. A second run was cut off before its verdict |
| [Have the first leader raise formats 3 and 4](alternatives/raise-formats-3-and-4-at-start.patch) | `OldRequestsTest` guards the exact replay of 0.3's trims by holding a cluster in format 3, which this step makes impossible. It must be rewritten to apply those commands to a lone root |

Only after both can the checks for formats 3 to 5 go, outside the commands that are replayed.

**Wrong guesses.**

- The client's branch for a window of credit looked like 0.3's alone. It also lets a connection's first batch go before the broker has spoken, so that part stays.
- Raising `OLDEST_SERVED_FORMAT` looked enough. But `RaiseAtStart` reads it when it is replayed, and an entry that did nothing in format 3 or 4 must go on doing nothing. So the second step adds a command.

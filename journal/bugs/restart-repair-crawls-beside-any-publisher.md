# Beside any publisher, repair copies 80 KB in a round trip

**Open.** Found by an independent test of full restarts.

**How it shows.** Repair ran at 3.7 MB/s and was unfinished after 90 s, with `/ready` at 503 on every broker. With no publisher it copied 813 MB in 14 s. Release 0.5 is as slow.

**To stage it.** Give three nodes round trips of 30 ms and 900 MB of log. Kill all, wipe one, and start them. Publish 20 small messages a second.

**Cause.** `Repairer` has one fetch under way. `BackgroundBudget` sizes it for 5 ms or the last sync, whatever the fetch itself takes. The budget grows to at most three times what is used, so it never leaves its floor.

**Fix to try.** Keep a window of fetches under way that fits the link, over several segments at once.

**Test.** None yet.

# A new group's reset to the start skipped the archive, if the command or the next member was of release 0.4

**Fixed.** Found by reading the fix for [resets](../pending-resets.md).

**How it showed.** A topic kept 50 messages below the log's start. The group began at the log's start, and got none of them.

**Cause.** The older command sends the log's start in place of what was asked for. An older member joins without completing a pending reset.

**Fix.** The group's shard takes the first for a reset to the start. For the second, it moves the group back to where the member's topics began at the reset.

**Tests.** `ResetToKeptTest.aResetByTheReleaseBeforeAlsoReachesBelowTheLog` and the one after it.

**Cost.** The older command's reset to a time before the log's start also gives the archive's earlier messages, since its request is the same. An older member can be told of a loss from before the reset.

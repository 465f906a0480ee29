# `weft read --follow --from TIME` printed messages from before a time that was still to come

**Found by** an independent test of the clients, as a lead.

**How it showed.** A message that was published between the command's start and that time was printed.

**Cause.** A time is turned into a position once, when the reader opens. One that no message has reached gives the end, as `Log.positionAt` says.

**Fix.** The command waits until its own clock has reached the time, and opens its reader then. A group that has a position does not wait, since it ignores `--from`.

**Test.** `PipeCommandsTest.followingFromALaterTimePrintsNothingFromBeforeIt`.

**Cost.** If its clock is ahead of the cluster's, it can still print what was ordered that much too early. It skips nothing.

**Not taken.** The library's `from(instant)` and `seek(instant)` still go to the end for such a time, and the manual now says so. Waiting there would hang programs that rely on it, and a refusal would fail `Instant.now()` on a clock that is a little ahead.

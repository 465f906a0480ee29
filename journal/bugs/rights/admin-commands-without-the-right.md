# Three `weft admin` commands ran without the admin right

**Found by** an independent test of rights, by reading.

**How it showed.** A user with rights to a few topics could run `weft admin settings`, `weft admin add` and `weft admin trim --dry-run`, though the manual says that each needs `--admin`. Nothing was changed, and nothing shown that the user could not see in `weft status` and `weft groups`. But the dry run left out the groups that the user may not see, so it made a trim look harmless.

**Cause.** Nodes check rights, and these commands are made of requests that any user may send.

**Fix.** They first send a request that needs the right and changes nothing. `weft status` and `admin().settings()` still show the settings to every user.

**Test.** `SecurityTest.adminCommandsThatChangeNothingNeedTheRightToo`.

**Cost.** One more round trip to the root. A script that lists the settings with a plain user's token must use `weft status --json`.

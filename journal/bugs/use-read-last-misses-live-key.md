# `weft read --key K --last` sometimes printed nothing for a busy key

**Fixed.** Found by an independent test that followed the manual.

**How it showed.** Two of eight paused commands printed nothing and succeeded.

**Cause.** The command fixed its end when it opened, and read the last message a second time. Compaction could move the key's only message beyond that end before either read.

**Fix.** [The end moves](groups-key-value-recipe-loses-overwritten-key.md), and the command prints the message that it has found.

**Test.** `CompactedEndTest.soDoesOneOfASingleKey`.

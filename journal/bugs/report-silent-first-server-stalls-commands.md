# `weft status` takes over 20 s if the first of its servers is silent

**Fixed.** Found by trying another project's bug reports on Weft.

**Cause.** Each of the command's four requests began at the first address, and waited 5 s there.

**Fix.** The next address is asked after half a second, while the earlier ones may still answer. A command's later requests begin at the one that answered. All these requests only read.

**Test.** `SurroundingsTest.aCommandWaitsOutNoSilentServerWhileAnotherAnswers`.

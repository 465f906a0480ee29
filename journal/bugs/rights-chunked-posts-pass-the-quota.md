# Streamed HTTP publishes passed a user's `publish.rate` many times over

**Fixed.** Found by an independent test of rights and quotas.

**How it showed.** 100 POSTs without a length stored 20 MB in 10 s under a quota of 50KB.

**Cause.** Such a request took one turn, for no bytes, and never waited again.

**Fix.** Each part of the body needs a turn.

**Test.** `UsersLimitsTest.bodiesWithoutALengthKeepToTheQuota`.

**Cost.** Such a request can get 429 in the middle of its body.

**The first fix starved them.** The parts of all bodies took turns, so none of the 100 would have ended before 400 s. A body that has paid for a part now goes first, so they end one after another.
`UsersLimitsTest.bodiesWithoutALengthEndOneAfterAnother` shows it.

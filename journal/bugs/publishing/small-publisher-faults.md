# Two names shared one count, and a long linger lost messages

**Found by** an independent test of leads from reading the code.

**How it showed.** Two names that were cut within a surrogate pair were one name in the cluster. A `linger` above
`deliveryTimeout` lost messages on a healthy cluster.

**Cause.** UTF-8 has one `?` for every lone surrogate. The timeout ran while the batch lingered.

**Fix.** `Names.requireWhole` refuses such a name of a publisher, a header or a named offset. Groups' names were checked already.
The timeout starts when the linger ends, so any linger works.

**Test.** `FailedPublishTest.namesWithHalfACharacterAreRefused` and `FailedPublishTest.lingeringTakesNothingFromTheTimeout`.

**Cost.** A program that used such a name now gets `IllegalArgumentException`. Its count is under the name with `?` in that place.
It needs a new client.

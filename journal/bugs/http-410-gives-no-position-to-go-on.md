# On a compacted topic, HTTP's 410 named the position that it had refused

**Fixed.** Found by an independent test of HTTP and conditions.

**How it showed.** A read from 2 got 410 with `position` 2, for ever.

**Cause.** That position worked only for a seek of the same reader, and each GET has a new one.

**Fix.** `position` is one at which a new reader can begin, and the error's `from` accepts the loss. Pages can end with a bookmark.

**Test.** `GoingOnTest.aCompactedTopicCanBeReadAgainAndInPages`.

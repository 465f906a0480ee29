# One deleted topic with a message in the log makes empty deleted topics count against the limit, until no topic can be deleted

**Open.** An independent test of topics found it.

After one topic was deleted with its message, only 1,999 empty topics of 100 partitions could be. The command then said that the log may hold messages of topics that never had any.

**Cause.** The root tried to drop only its oldest deleted record. The client left out the refusal's cause.

**Test.** `ForgottenTopicsTest.onlyThoseWithMessagesInTheLogCountAgainstTheLimit`.

# One deleted topic with a message in the log makes empty deleted topics count against the limit, until no topic can be deleted

**Fixed.** An independent test of topics found it.

After one topic was deleted with its message, only 1,999 empty topics of 100 partitions could be. The command then said that the log may hold messages of topics that never had any.

**Cause.** The root tried to drop only its oldest deleted record. The client left out the refusal's cause.

**Fix.** A settled deletion stores where the topic's messages end, and the root drops any record that has none in the log. A refusal fails `deleteEmptyTopics` with its cause.

**Test.** `ForgottenTopicsTest.onlyThoseWithMessagesInTheLogCountAgainstTheLimit`.

**Cost.** Older records that stay get new versions, so nodes fetch them again.

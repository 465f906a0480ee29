# A static member was fenced when its coordinator failed, though it had no rival

**Found by** an independent test of Kafka's clients.

**How it showed.** The coordinator died between a restarted member's join and the storing of the roster. The member got the fatal
`FENCED_INSTANCE_ID`.

**Cause.** The next coordinator resumed the old roster, and fenced the newer process in favour of the older.

**Fix.** A member's id has the generation in which it came. One that is too new for the resumed roster gets `UNKNOWN_MEMBER_ID`, and joins again.
Older ones are fenced as before.

**Test.** `KafkaAbandonedRequestsTest.aStaticMemberThatNoStoredRosterHasJoinsAgainAndItsPredecessorIsFenced`.

**Cost.** Ids are a few characters longer.

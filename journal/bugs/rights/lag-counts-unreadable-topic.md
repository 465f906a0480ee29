# A user could count any topic by the lag of its own group

**Found by** an independent test of rights and limits.

**How it showed.** `weft read --topic salaries --group guest` was refused, but the group kept the topic, and its lag was that topic's exact count.

**Cause.** A join checked only the right to the group, and so did the lag. Named offsets in the form of Kafka's partitions gave the same.

**Fix.** A join needs the right to read its topics. And whoever may move a group sees its lag only if it may see all its topics: `Principal.maySeeLag`,
which the commands, the page and the metrics use. That also covers groups that have such a topic already. A user who only watches a group sees its lag as before.

**Test.** `HiddenFromUsersTest.aGroupIsNotJoinedForATopicThatMayNotBeRead`, `whoeverCanMoveAGroup` and `norInThoseThatItNamesAsKafkasPartitions`.

**Cost.** A user with `--group` and no right to the group's topics is no longer shown its lag.

**Tried and failed.** Refusing offsets named like `TOPIC/0` was dropped on paper, since programs may give their own offsets such names.

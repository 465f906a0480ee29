# `AlterConfigs` refuses settings that `DescribeConfigs` shows, and leaving them out turns `index.keys` off

**Fixed.** An independent test of the clients found it.

A tool read a topic's settings, changed one and wrote them back. That was refused for `index.keys` or `conditional`. Without that entry it succeeded, and `index.keys` was gone.

**Cause.** The listener showed every stored setting, also those that Kafka's clients cannot set, and replacing the settings took those off too.

**Fix.** Kafka's clients are not shown these two, and `AlterConfigs` leaves them as they are.

**Test.** `CleanupPolicyTest.whatKafkaIsShownCanBeSetAgainAndLeavesWeftsOwnSettings`.

**Cost.** Only `weft topics describe` shows them now.

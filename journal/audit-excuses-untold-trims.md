# The audit excuses most untold trims, and a test lost its assertion for deleted topics

**Found by** a review of the project's history.

**How it showed.** After the audit had reported Kafka consumers that passed trimmed records untold, ed9ebff excused them if any
node had failed between the record's sending and its trim (`is_untold_trim` in `audit/kafka_rules.py`). Under retention that is
most of them: 4,534 and 6,243 in two rounds. 035ee08 turned `KafkaBoundsTest`'s assertion that a deleted topic's old consumer is
told into one that it is not.

**Cause.** The checks were changed to fit what the product did, and not what it promises.

**Open.** The assertion is back as a test of its own. The audit still has its excuse, so a passing audit does not show that
consumers are told of trims near a fault. Its count "Kafka records trimmed untold" says how many it let pass. The older test still
expects its strict consumer to get no error, and must change with the fix of
[kleads-deleted-topic-skips-untold](kleads-deleted-topic-skips-untold.md).

**Test.** `KafkaBoundsTest.aDeletedTopicsOldConsumerIsToldWhatItLost`, which is expected to fail.

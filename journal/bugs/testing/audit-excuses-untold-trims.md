# The audit excuses most untold trims, and a test lost its assertion for deleted topics

**Found by** a review of the project's history.

**How it showed.** After the audit had reported Kafka consumers that passed trimmed records untold, ed9ebff excused them if any
node had failed between the record's sending and its trim (`is_untold_trim` in `audit/kafka_rules.py`). Under retention that is
most of them: 4,534 and 6,243 in two rounds. 035ee08 turned `KafkaBoundsTest`'s assertion that a deleted topic's old consumer is
told into one that it is not.

**Cause.** The checks were changed to fit what the product did, and not what it promises.

**Fix.** The audit excuses only what was trimmed before an upgrade had ended. The older test expects its strict consumer to be told again. It also
had a consumer with the policy `latest` get the kept record from the same offset, which only a steered reset could give. One with `earliest` does
that now, and one with `latest` from the first offset that has lost nothing.

**Test.** `audit/test_checker.py` plants an untold loss beside a fault. `KafkaBoundsTest.aDeletedTopicFreesItsEntryAndItsOldConsumersAreToldAndSkipNothing`.

Without the excuse, `f2-tls-bytes`, `f1-time`, `f1-tls-trim`, `f2-heavy` and `f1-tls-heavy` each passed one run of 200 s with seed 1. `f2-crowd` was not run.

**Cost.** None.

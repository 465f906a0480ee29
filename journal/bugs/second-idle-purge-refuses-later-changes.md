# A deletion of records that found nothing made librdkafka's next change of that topic fail

**Fixed.** An independent test of [the guard against held admin calls](../kafka-late-changes.md) found it. No release had it.

**How it showed.** With no fault, 5 of 8 changes of a setting and 4 of 6 deletions of the topic then failed with `NOT_CONTROLLER`.

**Cause.** Each part of the call raises the topic's version. A listener saw the version jump with the same record, and guessed that a setting had come and gone, or that the topic had been deleted and created.

**Fix.** [Guesses count only against Java's client](second-purge-refused-by-its-own-parts.md). A like fault was found by reading: sarama picks any listener for a change of settings, so its own earlier changes could refuse it.
Changes of settings are now judged only for Java's client and those that may be librdkafka.

**Test.** `KafkaTimelyChangesTest`: `aSettingIsChangedAfterPurgesThatFoundNothing`, `soIsATopicDeletedWhoseNameWasUsedBefore` and `aClientThatPicksAnyListenerForASettingIsNotRefusedForItsOwnChanges`.

**Cost.** [More held calls are unguarded](kafka-held-change-on-open-connection.md). `KafkaLateChangesTest` required librdkafka's held setting to be refused after two changes within one poll, which a listener cannot tell from this case.
That is now `KafkaTimelyChangesTest.norDoesLibrdkafkas`, with the same assertions, and is expected to fail. Java's twin of it passes.

# Once an hour, a commit is refused if two standalone Kafka consumers share a group

**Fixed.** Suspected in a review of [an earlier fix](away-standalone-async-commit-dropped.md).

**How it showed.** Two connections committed one partition each. After a sweep, the older one was closed. Java's `commitAsync` does not try again.

**Cause.** The sweep let go of every group without members, and so did five idle minutes. Only the newest connection is stored with a group, so every older one then looked late.

**Fix.** A sweep leaves a group alone that has had a commit since the last. An idle one is held for 11 minutes, which no idle connection outlasts.

**Test.** `KafkaSweptGroupTest`.

**Cost.** A group expires up to an hour later. A group that was let go for room, or has moved, still refuses older connections once.

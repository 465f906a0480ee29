# A Kafka admin call that the network holds up, while its connection stays open, can undo a later change if no repeat of it has left a sure trace

**No fix is possible** for a client that does not retry: see [the proof](../kafka-late-changes.md#no-exact-guard-exists-for-a-client-that-does-not-retry). Kafka has it too. It is what [the fix for late admin calls](peers-late-kafka-admin-call-erases-topic.md) left, and has been narrowed.

**How it showed.** A deletion was held, and repeated at another listener. The topic was created again, and the first copy deleted it.

**Cause.** A held request and a timely one on an idle connection are the same bytes.

**What is fixed.** [`Conflicts`](../kafka-late-changes.md) refuses any client's deletion of a topic or of all records, and Java's or librdkafka's change of a setting, if the same is known to have been done during the silence.
A change is dropped if its listener has paused or its connection has closed by the time that a revision is learned.
A held commit brings back no group that its coordinator had let go. Nor does Java's if the group was coordinated elsewhere during the silence.

**What remains.** The client gave the call up and did not repeat it, or the repeat found no topic at another listener. Someone then creates or changes the topic, and the held call arrives.
Those are exactly the events of an idle tool that deletes a topic which someone else has created, so no listener can refuse one and make the other. Java's client is refused in both, since it tries again.
But it is not if the other change came in the silence's first second, as after a timeout below that or a connection that broke at the client's end alone. The earlier rule, which refused it after any silence, covered that.

Other clients are not refused on a guess, since [that failed in plain use](second-idle-purge-refuses-later-changes.md). So these are made too, even if they were repeated:

| Held call | Unguarded if |
| --- | --- |
| A deletion of all records | Its repeat found nothing to delete, and records came afterwards |
| A change of a setting | Its repeat changed nothing, or the listener learned of the repeat and the later change in one poll |
| The same from sarama, kafka-python, or a client that does not name itself | Always. They may pick any listener for each call, so the changes in the silence may be their own |
| A deletion of a topic by its name | The name had been used before, and the topic was deleted and created alike within one poll, while the log stood still |
| A commit without a member | Its group was deleted at another coordinator, and this listener had not held it during the silence. [It may as well be new](second-new-groups-first-commit-fails-after-listener-stops.md) |

**What to do.** Delete topics by id, and records up to a given offset. Otherwise close an admin client whose call has timed out, or use Weft's tools. Java's are exposed only for that second.

**Test.** `KafkaLateChangesTest`, in which `aHeldDeletionWhoseRepeatFoundNothingElsewhereSparesANewerTopic` and, for Java, `evenIfItWasRepeatedAtOnce` are expected to fail. `anIdleToolChangesAndDeletesWhatOthersHaveCreatedAndChanged` is the first one's twin.
`KafkaTimelyChangesTest.norDoesLibrdkafkas` is expected to fail for a setting.

**Cost.** An idle tool fails once with `NOT_CONTROLLER` if others have deleted and created its topic, emptied its partition or changed its setting twice. A new group's first commit by Java's client can be refused once after its coordinator has moved.
A client's own calls count as others' if they went to another listener: so if [a partition's leader has changed](fourth-own-purge-refused-after-listener-stops.md) between two purges, or a library that names itself, and is taken for librdkafka, picks any listener for a setting.

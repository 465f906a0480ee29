# A Kafka admin call that the network holds up, while its connection stays open, can undo a later change if its client repeats no refused call

**Fixed for clients that retry.** For the others [no exact guard exists](../kafka-late-changes.md#no-exact-guard-exists-for-a-client-that-does-not-retry), and Kafka has it too. It is what [the fix for late admin calls](peers-late-kafka-admin-call-erases-topic.md) left.

**How it showed.** A deletion was held, and repeated at another listener. The topic was created again, and the first copy deleted it.

**Cause.** A held request and a timely one on an idle connection are the same bytes. Release 0.6 chose to make the call in doubt, also where a refusal would only have cost a repeat:

- It ignored what happened in a silence's first second, and any silence that was shorter.
- It counted only Java's client as one that retries.
- It let a setting pass if the topic had been created meanwhile, or if retention had hidden two changes in one poll.

**Fix.** These calls are refused if anything that they could undo was learned since their connection's last answer. The repeat is sent after the refusal, so it passes unless there is a newer change.

| Client | Calls | Repeats after |
| --- | --- | --- |
| Java's | A deletion of a topic or of records, and a setting | A closed connection |
| kafkajs | A deletion of a topic or of records | `NOT_CONTROLLER` |
| sarama, kafka-python | A deletion of a topic | `NOT_CONTROLLER` |

New records are no such change. So their deletion of all records is refused after any silence of a second, or of the request's own timeout if that is shorter.
For every client, a topic that was deleted and created within one poll is now known by its version of birth.

**What remains.** Other calls are refused only if the same is known to have been done during the silence, since [a guess failed in plain use](second-idle-purge-refuses-later-changes.md). These are made:

| Held call | Unguarded if |
| --- | --- |
| librdkafka's deletion of a topic by its name | It was not repeated, or its repeat found no topic at another listener |
| Its deletion of all records | It was not repeated, or its repeat found nothing to delete |
| Its change of a setting | Its repeat changed nothing, or the listener learned of the repeat and the later change in one poll |
| A setting from sarama, kafka-python or a client that does not name itself | Always. They may pick any listener for each call, so the changes in the silence may be their own. kafkajs would repeat it, but cannot be told from an older kafka-python, which would not report the refusal |
| A commit without a member | Its group was deleted at another coordinator, and this listener had not held it during the silence. [It may as well be new](second-new-groups-first-commit-fails-after-listener-stops.md) |

**What to do.** Delete topics by id, and records up to a given offset. Otherwise close an admin client whose call has timed out, or use Weft's tools.

**Tests.** `KafkaRepeatedChangesTest`, and in `KafkaLateChangesTest` `evenIfItWasRepeatedAtOnce` and `aHeldDeletionWhoseRepeatFoundNothingElsewhereSparesANewerTopic`.
Its `evenIfItsClientRepeatsNoRefusedCall` and `KafkaTimelyChangesTest.norDoesLibrdkafkas` are expected to fail.

**Cost.** A client that retries makes a call twice if its topic has changed since that connection's last answer, or up to one poll before it. With its retries off, [the call fails](retest-java-admin-without-retries-fails.md).
A sarama that does not name itself is taken for kafkajs, so its deletion of all records on an idle connection fails once.

Any other idle tool fails once with `NOT_CONTROLLER` if others have deleted and created its topic, emptied its partition or changed its setting twice. A new group's first commit by Java's client can be refused once after its coordinator has moved.
A client's own calls count as others' if they went to another listener: so if [a partition's leader has changed](fourth-own-purge-refused-after-listener-stops.md) between two purges, or a library that names itself, and is taken for librdkafka, picks any listener for a setting.

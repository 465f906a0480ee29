# A Kafka admin call that the network holds up, while its connection stays open, can undo a later change if no repeat of it has left a trace

**Open.** It is what [the fix for late admin calls](peers-late-kafka-admin-call-erases-topic.md) left, and has been narrowed.

**How it showed.** A deletion was held, and repeated at another listener. The topic was created again, and the first copy deleted it.

**Cause.** A held request and a timely one on an idle connection are the same bytes.

**What is fixed.** [`Conflicts`](../kafka-late-changes.md) refuses any client's deletion of a topic, deletion of all records, or change of a setting, if the same has been done during the silence.
A change is dropped if its listener has paused or its connection has closed by the time that a revision is learned.
A held commit brings back no group that its coordinator had let go, or that was coordinated elsewhere during the silence.

**What remains.** The client gave the call up and did not repeat it, or the repeat found no topic at another listener. Someone then creates or changes the topic, and the held call arrives.
Those are exactly the events of an idle tool that deletes a topic which someone else has created, so no listener can refuse one and make the other. Java's client is refused in both, since it tries again.
But it is not if the other change came in the silence's first second, as after a timeout below that or a connection that broke at the client's end alone. The earlier rule, which refused it after any silence, covered that.

**What to do.** Close an admin client whose call has timed out, or use Weft's tools. Java's are exposed only for that second.

**Test.** `KafkaLateChangesTest`, in which `aHeldDeletionWhoseRepeatFoundNothingElsewhereSparesANewerTopic` and, for Java, `evenIfItWasRepeatedAtOnce` are expected to fail. `anIdleToolChangesAndDeletesWhatOthersHaveCreatedAndChanged` is the first one's twin.

**Cost.** An idle tool fails once with `NOT_CONTROLLER` if others have deleted and created its topic, emptied its partition or changed its setting twice. A new group's first commit can be refused once after its coordinator has moved.

# Telling a held Kafka admin call from a timely one

Kafka's admin calls name no revision. One that the network held can land after its client has given it up, and erase a newer topic.

## No exact guard exists for a client that does not retry

Call a guard exact if it makes every call whose client still waits, and none that its client gave up before some later change.
Take two runs. In both a connection falls silent at time 0, someone else creates the topic `t` at time 2, and "delete `t`" arrives at time 3.

| Run | The client | An exact guard must |
| --- | --- | --- |
| Held | Sends at 0 and gives up at 1. The network holds the request, and all that follows it | Refuse |
| Timely | Sends just before 3, and waits | Delete |

1. The requests are the same bytes. None has a time of sending or a revision. Its timeout is a duration, and its correlation id counts only that connection's requests.
2. Giving up sends nothing that must arrive. librdkafka keeps the connection, and the end of another client's can be held as the request was.
3. So up to time 3 every node has had the same input in both runs.
4. Waiting adds nothing, unless the client speaks. Kafka's protocol lets a broker only answer, and the answer is final for a client that does not retry. TCP's acknowledgements and timestamps come from a kernel or a proxy, which knows nothing of the call.
5. So the listener does the same in both runs, and is wrong in one.

The proof holds for any call whose meaning depends on when it is made: a setting, a deletion of records up to -1, or a reset of a group. It leaves two ways out.

| Way | Verdict |
| --- | --- |
| The call names what it means, so the runs differ in step 1 | Built: [topics' ids](#topics-ids). An offset in place of -1 always did that |
| Refuse each first copy, and make the repeat under the revision of that refusal | Exact, since the repeat was sent after the refusal. But librdkafka's admin client, and Java's with `retries=0`, would always fail |

Kafka 4.4 has no guard at all. A proxy held librdkafka's call past its timeout, and delivered it after later work:

| Held call | Kafka | Weft 0.5 |
| --- | --- | --- |
| Delete a topic, which is deleted by a repeat and created again | Erases it | Spares it |
| The same with no repeat | Erases it | Erases it |
| Delete all records, repeated, and five more are stored | Erases them | Spares them |
| Set a retention, repeated, and then it is raised | Undoes that | Keeps it |
| Reset or delete a group, which then commits | Undoes that | Keeps it |

So the guards below are guesses, and can refuse an idle tool's timely call once. To remove them would save about 500 lines, and lose four of those five rows. They stay on what deletes or overwrites, and no further one is added.
Creating a topic, adding partitions and checking settings destroy nothing, so they are not guarded. In 0.5 a creation after a silence took 0.51 s, and Kafka's took 0.03 s. A held creation can now bring back an empty topic, and held partitions can be added to a newer one.

## Topics' ids

Metadata 12, `CreateTopics` 7 and `DeleteTopics` 6 take or give ids. The id of 0.5 was a hash of the history, the name and the log's end at the creation. That is not enough:
a topic that is deleted and created while the log stands still would have its forebear's. So from format 6 on the record has the table's version at its birth, which the hash covers.
A listener finds the topic by its id, and the root deletes it only if that version still holds. Older topics keep their ids. A deletion by id fails, and can be repeated, until an upgrade has ended.

| Option, on paper | Why not |
| --- | --- |
| Store a random id | Clients need a new id with a new history, and older topics would need a migration |
| Keep a map from ids to topics | Memory for 100,000 topics at each listener, for a rare call. A request by id hashes every name once instead |
| Offer the versions of fetches and produces that name ids | No client needs them for the admin calls |

## The choice

Each listener notes what is done to topics as it follows the root's table (`RecentChanges`, 4,096 events). `Conflicts` judges a change by the events during its connection's silence.

| During the silence | [A client that retries](bugs/kafka-held-change-on-open-connection.md) | Others |
| --- | --- | --- |
| Nothing that the call could undo | Made, unless the connection closes within half a second | The same |
| Another change that it could undo | Refused, and the client repeats the call | Made, as in Kafka |
| The same change, with something newer to lose | The same | `NOT_CONTROLLER` |

The last row is the trace of a client that gave up and repeated its call, and is rare in plain use. The middle row is common in plain use.
A listener polls, so it can miss a state between two changes. The table's versions are consecutive, which shows when it may have.
But a call that finds nothing to do raises a version too. So such guesses count only against clients that retry: against the others they [refused plain use](bugs/second-idle-purge-refuses-later-changes.md).

| Option | Why not |
| --- | --- |
| Close Java's connection after any silence | It was the rule. With `retries=0`, [every second call failed](bugs/retest-java-admin-without-retries-fails.md) |
| Ignore the silence's first second | It was the rule of 0.6. A client whose connection breaks repeats its call sooner |
| Have the table refreshed before each answer, so that no earlier change is learned within a silence, on paper | Every new connection would wait for the root, to spare a rare repeat |
| Refuse every client after any change, on paper | librdkafka's idle client could not delete a topic that another had created |
| Treat Java's client as the others, on paper | A held "delete if it exists" would erase the topic that its program created next |
| Have Java's client repeat a call for `THROTTLING_QUOTA_EXCEEDED`, on paper | Only three of the calls know that error, and programs can turn those repeats off too |

## Cost

After a silence, Java's call takes half a second where it took a new connection. One that its client gave up for good can now be made late, if the network also loses the end of its connection and nobody has changed the topic since.

## Which requests were refused in 0.6

[Clients that retry](bugs/kafka-held-change-on-open-connection.md) are refused more often since.

A producer without idempotence must send to the partition's leader. After the partition has moved, it may get
`NOT_LEADER_OR_FOLLOWER` and have its connection closed once, so leave its retries on. A request that the network held up is refused too, if
its client has sent it again meanwhile: the listener knows it by its first record and its timestamp. One that the client gave up for good can land
after later records, as in Kafka.

A request that was left on an abandoned connection undoes nothing later. That covers a commit, the deletion of a group, and the join or removal of a
static member. The listener closes a connection whose request may be such a one, and clients send it again. A tool that does not retry, such as librdkafka's
admin client, may fail once if its connection is older than the group's last commit: run it again. A reset of a group whose members have all left is checked too, if its client names its library.

A change of settings, or a deletion of a topic, records, offsets or a group, is dropped if it may have waited out a pause of its listener, or if its connection has closed.
After a second's silence on the connection it waits half a second for that close, once for all that are queued. It is then refused in these cases, and passes when it is repeated, unless a round trip itself takes a second:

| Client | Refused if, during the silence | How |
| --- | --- | --- |
| Any but Java's | The topic to delete was deleted and created again, or the partition to empty had records deleted. Or the listener saw the setting change twice, unless the client is sarama or kafka-python, or does not name its library | `NOT_CONTROLLER` |
| Java's | The same, or anything else was changed that the call could undo. Emptying a partition with the offset -1, or deleting one of Weft's own groups, is refused after every such silence | The connection is closed, so leave `retries` on |

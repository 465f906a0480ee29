# Telling a held Kafka admin call from a timely one

Kafka's admin calls name no revision. One that the network held can land after its client has given it up, and erase a newer topic.

## What a listener can know

Take two runs, in which a connection is silent from the same moment and others do the same things. In one, its client sends a request early, gives it up, and the network holds it.
In the other, the client sends it just before it arrives. If the connection stays open, every node sees the same bytes at the same times. So a listener must treat both alike, unless it can ask the client again.
Java's client answers that question by default. librdkafka's admin client repeats nothing.

## The choice

Each listener notes what is done to topics as it follows the root's table (`RecentChanges`, 4,096 events). `Conflicts` judges a change by the events during its connection's silence.

| During the silence | Java | Others |
| --- | --- | --- |
| Nothing that the call could undo | Made, unless the connection closes within half a second | The same |
| Another change that it could undo | The connection is closed, and the client repeats the call | Made, as in Kafka |
| The same change, with something newer to lose | The same | `NOT_CONTROLLER` |

The last row is the trace of a client that gave up and repeated its call, and is rare in plain use. The middle row is common in plain use.
A listener polls, so it can miss a state between two changes. The table's versions are consecutive, which shows when it may have.
But a call that finds nothing to do raises a version too. So such guesses count only against Java's client: against the others they [refused plain use](bugs/second-idle-purge-refuses-later-changes.md).

| Option | Why not |
| --- | --- |
| Close Java's connection after any silence | It was the rule. With `retries=0`, [every second call failed](bugs/retest-java-admin-without-retries-fails.md) |
| Refuse every client after any change, on paper | librdkafka's idle client could not delete a topic that another had created |
| Treat Java's client as the others, on paper | A held "delete if it exists" would erase the topic that its program created next |
| Have Java's client repeat a call for `THROTTLING_QUOTA_EXCEEDED`, on paper | Only three of the calls know that error, and programs can turn those repeats off too |

## Cost

After a silence, Java's call takes half a second where it took a new connection. One that its client gave up for good can now be made late, if the network also loses the end of its connection and nobody has changed the topic since.

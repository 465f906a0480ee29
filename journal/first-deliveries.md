# How a group learns that it has seen a topic

A reader that has seen nothing of a topic needs none of its tombstones. A group's position cannot say that: its members may have been handed values and never have committed.
That holds for a new group, and for one that stands before a topic's creation.

Now the group has a [mark](accepted-losses.md) below which every topic that was created counts as seen. `FirstDeliveries` holds back a message of any other topic until the shard has stored a `NoteDelivery` that raises it.

| Option | Why it lost or won |
| --- | --- |
| A commit of the unchanged positions, not waited for | Built first. It left a window for a crash, could not cover sought slots, and could store a seek's accepted loss |
| Wait for that commit | Full disks refuse commits, so reading would stop |
| Let the join count | It needs no request, but a group whose member was handed nothing would be told falsely |
| A mark for each topic | Exact, but they would never lapse, and go with every commit |
| **A request of its own, which full disks take as they take joins** | Chosen |

The request also has the marks of the tombstones that had gone before, or the next member would be told of those. For slots that a seek has moved, the shard takes them only if the slots had read nothing.

**Cost.** One round trip before a group's first message, and before that of each topic which was created beyond its commit. A member's open asks for all its topics' records, and not only those with floors.

**What failed.** At first a member that had opened before its topic existed waited at every message. An overloaded benchmark showed it. `LaterLossesTest.onlyTheFirstMessageWaitsOfATopicThatIsCreatedAfterTheOpen` guards that.

**Limits.** A member that ends between the request and its poll leaves the group as if it had been handed the message. Clients of 0.4 send no such request, nor do members that name no topics.
Until an upgrade has ended, the message does not wait: the member sends the request after that, if it still runs.

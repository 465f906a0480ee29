# Deleting a topic that holds no messages

At 2a076a4 the list of topics only grew. One token for a prefix could use up `topics.max` for good, even after a trim.

| Option | Why not |
| --- | --- |
| Drop a topic by itself when its last message is trimmed | A quiet topic would vanish from listings, and lose its place under the quota |
| Read the log to see whether it is empty | Takes as long as the log is |
| Refuse publishes to the topic, wait for batches under way, then delete | A parked batch can wait for long, and nothing about ordering depends on the list |
| **Ask the summaries, delete, and list it again if a message turns up** | |

Lanes cache what they have registered, so a deletion is a fact of the view that empties those caches. A batch that a lane took just
before can still be ordered afterwards. Every ordered message is summarized in the root soon after, and that step lists its topic
again (`TopicDeletionTest.aMessageThatRacesWithTheDeletionKeepsItsTopicListed`).

A topic's number of Kafka partitions is not deleted. Listeners cache it for good, and one that kept the old number while the topic
came back with another would put keys in the wrong partitions.

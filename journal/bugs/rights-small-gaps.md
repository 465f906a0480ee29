# Five small gaps in rights, quotas and shared queues

**Fixed.** Independent tests of rights and of HTTP saw or suspected them.

| How it showed | Cause and fix | Test |
| --- | --- | --- |
| A user who may publish nothing got a Kafka producer id, and one who may read nothing got an empty `__weft_log` | The listener acts in the node's name, and checked no right. It now asks for some topic. For the id that was [undone](kafka-read-only-producer-spins.md) | `KafkaUsersTest` |
| HTTP and Weft's publishers wrote to `__weft_log` and `__consumer_offsets` | Only Kafka's requests knew the names. `Topics.checkWritable` refuses them. [So do brokers](old-client-publishes-reserved-names.md) | `UsersApartTest.nobodyPublishesToTheNamesThatKafkasClientsKnow` |
| All of a throttled user's subscribers at the end got a new message at once | They had had their turns before it came. A pull that finds the quota spent now waits for a turn of the piece's size | `ReadQuotaTest.subscribersThatWaitAtTheEndGetANewMessageOneAfterAnother` |
| One user's creations of topics kept another's waiting, or filled the queue | `RequestLimiter` had one line. Users now take turns, and leave a reserve | `SharedLimitsTest.aCreationDoesNotWaitForAllOfAnotherUsers` |
| Sixteen throttled users could take all of an archive server's places | They now leave a reserve too | `UserPlacesTest`, of the count alone |

**Cost.** A subscriber that misses its turn has its piece read twice.

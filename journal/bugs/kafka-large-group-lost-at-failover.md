# A Kafka group with large subscriptions is forgotten when its coordinator stops

**Fixed.** An independent test of the Kafka listener found it.

Twelve consumers subscribed to 200 topics. After their coordinator stopped, the group was described as `Empty`, and every member lost its partitions.

**Cause.** A roster of over 192 KiB was stored as an empty one. It has each member's subscription once for each assignor.

**Fix.** A large roster is compressed. One that still does not fit is stored without subscriptions and assignments, so the next coordinator knows the members, takes their commits, and has them join again.

**Test.** `StoredKafkaGroupsTest.membersWithALargeSubscriptionCarryOnUnderTheNextCoordinator`.

**Cost.** A listener of 0.4 takes a compressed roster for an empty one, as it did before. So does any listener if the group's bucket has no room even for the members.

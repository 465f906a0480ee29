# A limited user's Kafka group on `__weft_log` had a lag of messages that it may not read

**Found by** an independent test of Kafka's consumers, as a lead.

**How it showed.** With two unread messages of its own and three of another topic, the group's lag was an exact 5.

**Cause.** Nothing stored said whose rights a Kafka group reads with. Weft's own groups note that at each join.

**Fix.** A commit in `__weft_log` also stores its sender's read scope, as the named offset `#scope`. Lag is then counted, and hidden from other users, as for a group of Weft's readers that names no topics.

**Test.** `KafkaSecurityTest.theLagOfALimitedGroupInTheWholeLogCountsOnlyWhatItMayRead`.

**Cost.** After an upgrade, or after a user with all rights has reset the group, it counts every topic until its own next commit.

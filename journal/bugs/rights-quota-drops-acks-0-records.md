# Under a quota, Kafka records sent with `acks=0` before a close were dropped

**Fixed.** Found by an independent test of rights and quotas.

**How it showed.** Ten short kcat jobs each sent 20 records under `publish.rate=20KB`, and ended with status 0. Of 200, 60 were stored.

**Cause.** A request that waits is unread, so at the close the listener did not know that it had `acks=0`. A connection that it did drain was dropped after 30 s.

**Fix.** What a closed connection leaves unread is searched for such requests. Others are dropped without taking any quota. Waiting for the listener does not count towards the 30 s.
Such clients cannot be slowed by not reading. So once a user has left 1 MiB, `UnreadAtClose` holds back the answer to its next logins.

**Test.** `KafkaQuotaTest.whatJobsSendWithoutAcknowledgementsIsStoredAfterTheyHaveClosed`.

**Cost.** That user's new consumers wait too.

**What is left.** Connections that were open already can leave more. Beyond 32 MiB on a thread they are dropped as before, since the node would otherwise run out of memory.

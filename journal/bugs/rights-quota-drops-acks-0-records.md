# Under a quota, Kafka records sent with `acks=0` before a close were dropped

**Fixed.** Found by an independent test of rights and quotas.

**How it showed.** Ten short kcat jobs each sent 20 records under `publish.rate=20KB`, and ended with status 0. Of 200, 60 were stored.

**Cause.** A request that waits is unread, so at the close the listener did not know that it had `acks=0`. A connection that it did drain was dropped after 30 s.

**Fix.** What a closed connection leaves unread is searched for such requests. Others are dropped without taking any quota. Waiting for the listener does not count towards the 30 s.
Such clients cannot be slowed by not reading. So once a user has left 1 MiB, `UnreadAtClose` holds back the answer to its next logins.

**Test.** `KafkaQuotaTest.whatJobsSendWithoutAcknowledgementsIsStoredAfterTheyHaveClosed`.

**Cost.** That user's new consumers wait too.

**Connections that were open already** can leave more, since Netty empties a socket whose peer has closed. The first fix dropped them beyond 32 MiB on a thread.
Now what is left beyond 16 MiB waits in a `SpillFile` in the temporary folder, or in memory if that is full. A cluster without users has no login to hold back, so its port stops accepting at 256 MiB.
`KafkaQuotaTest.soIsWhatACrowdLeavesAtOnce` shows it. Leaving the bytes in the kernel was not tried: it means working around Netty's transport.

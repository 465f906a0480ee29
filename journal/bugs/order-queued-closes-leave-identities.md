# A distant client that closes thousands of publishers leaves many of their identities behind

**Fixed.** An independent test of ordering suspected it from the code. In the simulator, with round trips of 200 ms, 2,880 of 8,000 stayed until they expired.

**Cause.** A close had 2 s, its wait behind the client's other requests included.

**Fix.** A close whose time ran out in the queue, while others were answered, queues again.

**Test.** `SlowAnswersTest.aDistantClientClosesAllOfManyPublishers`.

**Cost.** Closing a client takes a round trip for every 512 publishers of a thread. It still ends soon if the cluster is away.

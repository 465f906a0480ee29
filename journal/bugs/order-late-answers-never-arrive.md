# If a shard's answers take over 2 s, none ever arrives

**Fixed.** An independent test of ordering suspected it from the code. In the simulator, with answers 3 s late, a batch was not acknowledged in 60 s.

**Cause.** A broker replaces a connection to a shard that has been silent for 2 s, and the answers on their way are lost with it.

**Fix.** Each connection that brings no answer gives the next twice as long, up to 8 s.

**Test.** `SlowAnswersTest.aBatchIsAcknowledgedThoughEveryAnswerOfItsShardTakesSeconds`.

**Cost.** After a long cut that leaves the shard where it is, a broker may wait up to 8 s for a new connection, unless TCP gets the old one going sooner.

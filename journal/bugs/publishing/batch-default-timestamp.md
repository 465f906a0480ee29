# In a MessageBatch, the default timestamp was the one given to the first message

**Found by** an independent test of the clients.

**How it showed.** A first message of 2020 gave its time to a later one that was added with none.

**Cause.** The batch kept its first message's timestamp as the time at which it began.

**Fix.** It reads the clock when it begins.

**Test.** `FailedPublishTest.aGivenTimestampIsNotTheDefaultOfItsBatch`.

**Cost.** None. It needs a new client.

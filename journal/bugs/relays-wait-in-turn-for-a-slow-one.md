# Relay after relay waited for the same slow one

**Fixed.** `FeedTest` found it: a reader stalled for 505 ms after it had left a slow relay.

**Cause.** The slow relay was the top of the block's tree. The reader's new relay waited 250 ms for it, and then asked the next relay, which waited 250 ms for it again.

**Fix.** A fill whose upstream relay goes silent before the first chunk reads from the brokers.

**Test.** `FeedTest.readersMoveOnFromARelay`, unchanged. Over seeds 1 to 10, seven stalled for over 500 ms. Now the stall after the move is about 255 ms, and the longest is 406 ms, before the move.

**Cost.** Each relay to which this happens takes the rest of that block from the brokers.

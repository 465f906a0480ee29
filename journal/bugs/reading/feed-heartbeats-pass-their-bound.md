# A filtered reader on 256 relays got more frames than its test allows

**Found by** `ManyRelaysTest`, after unrelated changes had moved its timing.

**How it showed.** One reader of eight had 1,716 frames a second, against a bound of 1,600. Other seeds gave 1,274 to 1,547, and 1,214 to 1,407 at a0de73b.

**Cause.** A reader that catches up early keeps pulls on every relay for the whole run, and got a heartbeat from each of them every 400 ms, also right after a chunk.
The bound held only while no reader did.

**Fix.** A session's heartbeat is due only some time after its last chunk. For a pull of n stripes that is 2n-1 beats, which leaves the reader at least the margin that it has for one stripe.
The same seed now gives 1,439.

**Test.** `ManyRelaysTest`, unchanged.

**Cost.** None: readers wait for a silent server as long as before.

**Tried and failed.** Counting from the last chunk alone gave 1,686. Keeping `Spread` from taking one long wait for a slow log changed nothing, and was taken out again.

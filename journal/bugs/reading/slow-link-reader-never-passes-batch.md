# A reader on a thin link never got past one large batch

**Found by** an independent test of the core.

**How it showed.** With a relay and a link of 2 Mbit/s, a reader got nothing in 75 s while it downloaded one message of 1 MB again and again.

**Cause.** Only whole frames counted as signs of life. A pull ended after 3 s without one, a fetch after 20 s, and the next server began the same frame again.

**Fix.** A connection tells how much has come of its unfinished frame. While that grows, `Pull` and `Fetcher` do not close it.

**Test.** `ThinLinkTest.aReaderGetsPastALargeMessage`. The simulator can now let a frame's bytes trickle in.

**Cost.** It needs the new client. A fetch that is late still asks the other replicas, so on a thin link it can take as long as all their answers together.

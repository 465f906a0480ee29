# One flipped bit gave a reader messages at wrong positions

**Found by** an independent test of readers.

**How it showed.** Without TLS, a proxy flipped one bit in a frame of index entries. Fourteen messages came at wrong positions, four never and four twice, with no error.

**Cause.** Records had checksums, and frames had none. A record's does not cover its position.

**Fix.** Without TLS every frame ends with a CRC-32C, if both ends know it: see `Checksums`. The greetings have one too, which earlier releases ignore, so a flip cannot
turn the checks off. Frames wait for the `WELCOME`, since only that tells whether the node knows them. Damage ends the connection as a passing failure.
Bytes that go straight from a file are left out, since they are records.

**Test.** `FlippedBitsTest` flips each bit of a whole exchange in turn, in each direction.

An independent review checked that the first script still hits its target: its proxy turns the first position 12 into 8, and the reader asks again from 12 on a new connection.

**Cost.** The protocol has changed: 8 bytes a frame, one more pass of CRC-32C at each end, and one more round trip for each new connection. Both ends must be of this release,
or use TLS. A damaged length can leave a connection waiting for bytes that never come, until the caller's timeout ends it.

**Tried and failed.** A check of its own for the header would end that wait at once. It was dropped on paper, since it changes how frames are cut for
everything that reads them, and a timeout is a retry too.

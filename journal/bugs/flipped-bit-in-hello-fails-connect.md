# One flipped bit in a greeting failed a connect, with no retry

**Fixed.** A proxy that damaged only a client's first connection found it. `weft status` said "not Weft's protocol", or told the user to upgrade.

**Cause.** A node read the HELLO before it heeded its checksum, so that it could tell old releases why they are refused. Whatever it could not read was refused for good.

**Fix.** A first frame that has a HELLO's header or its magic number, and fails its checksum, is damaged, and the peer tries again. Only 0.1 and 0.2, which sent no checksums, are still refused then. So is whatever has neither.

**Test.** `TransportTest.aFlippedBitInAHelloIsWorthAnotherAttempt` flips each bit in turn. The first fix missed a bit in the length of the cluster's name, after which the rest read as a greeting of release 0.

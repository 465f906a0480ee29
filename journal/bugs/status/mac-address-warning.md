# Every command warned on a host that has only loopback

**Found by** tests in network namespaces.

**How it showed.** Each command began with "Failed to find a usable hardware address" on its standard error.

**Cause.** Netty wants such an address for the ids of its channels, and takes random bytes if there is none. Weft does not use those ids.

**Fix.** That one logger shows only errors.

**Test.** `LogLevelsTest`.

**Cost.** None.

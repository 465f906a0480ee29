# A client whose connections had gone silent could not ask for bounds or open readers

**Found by** an independent test of the core.

**How it showed.** A firewall forgot a client's connections. Its publishers and open readers went on, but `bounds()` and every new reader failed for many minutes, while a new `Weft` in the same process worked.

**Cause.** `IndexClient` kept a connection to each index server that it had ever asked, and never replaced one that did not answer.

**Fix.** That of [dead-connection-stops-repair](../storage/dead-connection-stops-repair.md).

**Test.** `SilentConnectionsTest`, for the clients and for everybody.

**Cost.** The first such call can still fail after its 15 s. The next succeeds.

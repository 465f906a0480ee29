# When another cluster's node got a dead broker's address, readers hung from then on

**Found by** an independent test of storage.

**How it showed.** Four of four new readers got nothing, on a cluster that called itself healthy, also after the other node had gone.

**Cause.** The stranger refused the connection as `DENIED`, which every caller takes for final. The fetch ended without asking the other replica, and
`RecordCache` remembered any failure as "trimmed".

**Fix.** The transport now decides what a refused handshake means. For a node it is always a dead address, which is logged. For a client that has met
its cluster it is one too, unless the peer's certificate shows that it belongs to the cluster. That covers every caller at once: fetches, the search for
the leader, joins, and clients that meet a stranger's CA. And `RecordCache` takes only the root's `TRIMMED` for a trim, and fetches again after anything else.

**Test.** `ReusedAddressTest`.

**Cost.** A running client whose CA file is out of date times out with that cause, where it failed at once.

# With a noexec temporary folder, reading a zstd message over HTTP stops the node

**Fixed.** Found by an independent reading of zstd-jni's documents.

**Cause.** The library is unpacked at its first use. Three callers caught the `LinkageError`, HTTP did not, and the archive was stuck from its first job.

**Fix.** An archiver loads it before it starts, as a Kafka listener already did, and otherwise says which folder to change. On any other node, an HTTP request that needs it gets 503.

**Tried first.** Every node refused to start, and the catches went. `MissingCodecTest` failed, rightly: a node that only stores and serves has worked without the library since 0.1.

**Cost.** An archiver that ran on such a machine needs `-Djava.io.tmpdir` before it is upgraded.

**Tests.** `SurroundingsTest.aNodeThatCouldNotReadCompressedMessagesDoesNotStart`, and `MissingCodecTest`.

**Not tried.** Conditions and recoveries on a node that is no archiver and lacks the library.

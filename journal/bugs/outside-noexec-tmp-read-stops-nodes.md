# With a noexec temporary folder, reading a zstd message over HTTP stops the node

**Fixed.** Found by an independent reading of zstd-jni's documents.

**Cause.** The library is unpacked at its first use. Three callers caught the `LinkageError`, HTTP did not, and the archive was stuck from its first job.

**Fix.** A node loads it before it starts, as a Kafka listener already did, and otherwise says which folder to change. The catches in the broker and the replica are gone.
Catching it in HTTP too would have left a node that cannot archive, filter or check what it stores.

**Cost.** A node that ran on such a machine needs `-Djava.io.tmpdir` before it is upgraded.

**Test.** `SurroundingsTest.aNodeThatCouldNotReadCompressedMessagesDoesNotStart`.

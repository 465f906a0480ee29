# Readers with limited rights download some messages two or three times if the nodes' links are thin

**Open.** It costs only time and bytes. Found by `CrowdedReadersTest`, when one more round trip in each node's join had shifted its seed.

**How it shows.** Twelve readers that may read only one topic each want two messages of 1 MB, from nodes with links of 1.2 MB/s and memory for two of them. Together they download 1.05 to 1.26 times that, by the seed. Seeds 1 and 12 of the first twelve pass the test's limit of 1.25.

**Cause.** Not traced. The extra bytes are whole messages, so a reader probably asks another server while the first still has its request waiting for memory.

**Fix to try.** Repeat no request to a server whose bytes still arrive.

**Test.** `CrowdedReadersTest.andForReadersWithLimitedRights`. It passes since a shift in timing, which is no fix.

# A compacted topic with `retention.bytes` loses live keys that lie within its limit

**Fixed.** An independent test of topics found it. With a limit of 1,000,000 bytes, 300 of 401 keys and 300,000 bytes were left.

**Cause.** A compacted file's runs count only the bytes that survive, and its end counts all that were published. So the file passed the test of the search by size, and none of its runs did. The search then answered with the file's end, which became the floor.

**Fix.** See [counts in merged files](../counts-in-merged-files.md). **Test.** `SizedTopicTest.aCompactedTopicKeepsTheKeysWithinItsLimit`.

**Cost.** In the file where the limit falls, dropped messages do not count. So a compacted partition may keep older keys than its limit asks for, though never more surviving bytes.

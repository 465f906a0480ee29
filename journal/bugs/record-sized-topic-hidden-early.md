# With no fault, a topic keeps less than its `retention.bytes`

**Fixed.** An independent test of recorded histories found it. Under uneven bursts and a small log, a partition kept 652,000 of its 700,000 bytes.

**Cause.** Cleaning a file drops a partition's hidden messages, and raises the count before the file. When that file was joined to an earlier one, the raised count was ignored, so the joined file counted too few bytes.
The search by size took those from the index's true total, and the floor rose too far.

**Fix.** Bytes are counted back from a file's end, where they are exact, and `SizeWatch` raises a floor only if the counts prove that the limit remains. That also covers the files that 0.4 has written. See [counts in merged files](../counts-in-merged-files.md).

**Test.** `SizedTopicTest.unevenBurstsWhoseFilesAreCleanedAndJoined`. **Cost.** One more lookup for each partition in a round, which reads no file.

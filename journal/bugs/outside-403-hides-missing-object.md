# Where a missing object gave 403, one lost object stopped the whole archive

**Found by** an independent test with a mock of the store. Some stores answer a get of a missing key with `AccessDenied` if the caller may list only a prefix, which is all that the manual asks for.
No job ran, and a reader of the lost object waited a minute for a misleading error.

**Cause.** Only `NoSuchKey` counted as missing. The check of the store's identity, before every job, gave up at its first passing failure.

**Fix.** After a 403, that one name is listed. The file is missing only if a [valid listing](outside-empty-listing-gives-up-archive.md) lacks it too. With wrong keys the listing fails as well, so the failure stays a passing one.
To ask for the right to list the whole bucket would have broken clusters that follow the manual.

**Other assumptions about stores** were found by reading, and none has been run against Amazon's S3.

| What | Now |
| --- | --- |
| Object Lock needs a checksum on each put | Every put has `Content-MD5`. Some stores refuse the newer checksums. It costs an archiver one more pass over each file |
| With `archive.endpoint`, a profile's region was ignored | It comes after `AWS_REGION`, and before `us-east-1`. No machine's metadata is asked for it |
| Deletions free nothing in a bucket with versions | The manual asks for a rule. To delete versions would take more rights, and undo what they are for |
| Files in Glacier cannot be read | The manual forbids such rules. The error stays a passing one, since a recovery would give up a file whose error lasts |

**Test.** `S3BucketTest`.

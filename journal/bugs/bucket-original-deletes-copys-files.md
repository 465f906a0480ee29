# A copy of a cluster loses the files that it shares when the original trims

**Fixed.** The copy leaves a mark in the bucket, and the original then holds them too.

Found by reading the code. The copy's reader ended at its first file.

**Cause.** Only the side that was behind could find the other.

**Fix.** [Marks](../shared-bucket.md), for which every sweep looks first.

**Test.** `SharedBucketTest.theClusterThatIsAheadKeepsWhatACopyLists` and `aCopyThatHasBeenThrownAwayLeavesNothingOnceItIsReleased`.

**Cost and limits.** One listing for each sweep. The original has a hold to release after a copy has run. What it deleted before the copy was started is gone.

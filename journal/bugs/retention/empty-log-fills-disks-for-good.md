# Commits on a log with no message filled the disks for good

**Found by** an independent test of [the fix that keeps the first epochs](../recovery/untrimmed-log-loses-all-groups.md), which caused it.

**How it showed.** Groups committed offsets before anything had been published. The disks filled in spite of retention. A trim freed nothing, and the first message was refused as full.

**Cause.** No epoch was trimmed while the log started at 0, and a log with no message can start nowhere else.

**Fix.** A log with no message keeps its first epochs only until its closed segments have 16 MiB. Once any are gone the rest are of no use to a recovery, and are trimmed as usual.

**Test.** `EmptyLogTest`. At first it allowed 10 MiB of growth over 30 MB of commits, and passed or failed by timing. The disks' total does not grow: over 270 MB it stayed between 88 and 102 MiB.
But it swings with the open segments of six writers, by up to 12 MiB, and the root's six files creep up by a MiB or two each. Now it allows 24 MiB over 120 MB, and counts the closed segments too.

**Cost.** A cluster that commits that much before its first message cannot rebuild its groups from the start of the log, if all their checkpoints are lost.

**Tried and failed.** Trimming once the disks are short: by then the root's log was waiting for space too.

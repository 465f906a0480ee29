# `recover --plan` accepts the loss of another topic's archive under an old plan's id

**Fixed.** A plan's id covers which of the archive's segments it gives up.

Found by an independent test of backup and recovery. Every plan for one lost file had the id `71b4e725`.

**Cause.** The id was a hash of the plan, which only counts those segments.

**Fix.** Their ids are hashed too.

**Test.** `ArchiveLossTest.plansForDifferentFilesHaveDifferentIds`.

**Cost and limits.** The plan's text still does not name their topics.

# A deleted conditional topic's name takes plain messages once the root has dropped its record

**Open.** An independent test of topics found it.

After topics with 200,000 partitions had been deleted, a plain message created a plain topic under a deleted conditional topic's name.

**Cause.** Of a dropped record the root kept only that its name may have been used.

**Test.** `ForgottenTopicsTest.aConditionalNameStaysConditional`.

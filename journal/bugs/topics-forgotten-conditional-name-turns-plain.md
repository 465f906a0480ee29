# A deleted conditional topic's name takes plain messages once the root has dropped its record

**Fixed.** An independent test of topics found it.

After topics with 200,000 partitions had been deleted, a plain message created a plain topic under a deleted conditional topic's name.

**Cause.** Of a dropped record the root kept only that its name may have been used.

**Fix.** The root keeps a dropped conditional name in full. A bit under a hash would have refused plain topics of other names.

**Test.** `ForgottenTopicsTest.aConditionalNameStaysConditional`.

**Cost.** Each such name takes 96 bytes and its length of the table's 32 MiB, for good. Names that 0.4 has dropped cannot be known.

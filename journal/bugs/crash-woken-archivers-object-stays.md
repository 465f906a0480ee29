# An archiver that wakes after two minutes leaves an object in the bucket that nothing ever deletes

**Fixed.** A job that ends without offering its result deletes its uploads.

Found by an independent test of crashes. An archiver was frozen for 128 s as it began an upload. Its object stayed after the whole log was trimmed.

**Cause.** A fenced job's names were swept once, after 120 s.

**Fix.** The job asks for its lease after its last upload, and deletes its objects if that has ended. A first attempt deleted only uploads that ended after the job had. That failed: a woken archiver finishes its upload before it hears that it was fenced.

**Test.** `StoreFaultsTest.anUploadThatLandsLongAfterItsJobWasFencedIsDeleted`.

**Cost and limits.** One more question to the root for each job. An archiver that dies between such an upload and its deletion still leaves the object.

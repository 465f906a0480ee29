# A restored cluster that has copied everything still needs a page of the original's

**Fixed.** Every page is written again.

Found by an independent test of the operator's tools. The bucket had been added later. Once the original had deleted the page, 129 of 252 topics could not be read.

**Cause.** Pages were replaced only through the edits for copied objects. One that listed only files on the brokers got none.

**Fix.** `AdoptJob` lists every file of the original's again, copied or not.

**Test.** `AdoptionTest.pagesThatListOnlyFilesOnTheBrokersAreCopied`.

# A test took a leaf for the manifest's head

**Fixed.** The fault was in the test.

**How it showed.** `ArchiveLossTest.aLostPageOfTheManifestCostsNoFile` found two old pages after a recovery.

**Cause.** It lost the page with the highest segment id, and expected all pages to be freed, as they are when the head is lost.
But ids do not follow the order in which pages are stored. Under another schedule the highest was one of three leaves.
The fold replaced that leaf and the head, and rightly kept the other two leaves, which the new head lists.

**Fix.** The test tells the head from the leaves by what they list, and loses the head in one case and a leaf in another.

**Checked** by someone who did not write it, and who had traced the same cause. The case of the head asks all that the old test did.

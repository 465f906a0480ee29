# A deleted journal file was never made again

**Found by** a test of the leads from a reading of the code.

**How it showed.** With a running broker's journal files deleted, most of its appends failed. With another node down, the median acknowledgement took about 200 ms in place of 6.

**Cause.** The files were created once, and a failed commit only turned to the other one.

**Fix.** A file that a commit has failed in is deleted after its checkpoint, and missing files are created again. That also replaces one with a bad block.

**Test.** `DiskErrorsTest.deletedExtentsAreMadeAgainAndCostOneCopy` and `andTheirBrokerThenTakesTheLoadOfANodeThatDies`, for the files that have replaced the journal.

**Cost.** The appends of one commit still fail, and their writers move to new segments.

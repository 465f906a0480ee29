# One object that cannot be deleted fails every sweep, and in the end stops the archive

**Fixed.** A sweep commits what it has deleted.

Suspected by an independent test of object storage.

**Cause.** A sweep failed as a whole, so the list of files to delete only grew. At 2,048 all jobs stop.

**Fix.** It passes over refusals, and fails only if it can delete nothing. The status then gives the cause.

**Test.** `StoreFaultsTest.anObjectThatCannotBeDeletedKeepsNoOther`.

**Cost and limits.** With 1,024 such objects, sweeps still stop.

# One object that cannot be deleted fails every sweep, and in the end stops the archive

**Fixed.** A sweep commits what it has deleted.

Suspected by an independent test of object storage.

**Cause.** A sweep failed as a whole, so the list of files to delete only grew. At 2,048 all jobs stop.

**Fix.** It passes over refusals, and fails only if it can delete nothing. The status then gives the cause.
That was not enough for thousands, which filled the list all the same. So 512 or more go into a hold, which ends at the next hour.

**Test.** `StoreFaultsTest.anObjectThatCannotBeDeletedKeepsNoOther` and `thousandsOfObjectsThatCannotBeDeletedStopNothingAndGoLater`.

**Cost and limits.** Each is tried again every hour. During an upgrade from 0.4 there is no such hold.

# Status says "DISK FAILED" of brokers that wait in a rollback

**Found by** a test of the manual's steps on real processes.

**How it showed.** While the log was stopped for a rollback, status marked the brokers that had started since as "DISK FAILED or still being checked". An operator might replace the disks that have the forgotten messages.

**Cause.** A broker counts as unfit until it has taken its inventory, and none does that for a root that was rolled back.

**Fix.** The root refuses the question then. Status says that the disks' state is not known, and why.

**Test.** `RollbackOfAllRolesTest.noDiskIsSaidToHaveFailed`.

**Cost.** A disk that has really failed is not marked until the log goes on.

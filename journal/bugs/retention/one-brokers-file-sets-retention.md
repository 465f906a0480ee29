# In a new cluster, the file of the first broker to start decided for all

**Found by** an independent test of the admin's commands.

**How it showed.** The first voters were no brokers, and one broker of three had `retention.bytes` in its file. If it started first, its limit held for
all, and 20,000 messages were deleted. If another started first, nothing was.

**Cause.** The first report gave a key its value. A missing line could raise it only on a first voter. So every key that the first voters do not use
depended on the order of starting.

**Fix.** While the log is empty, `SettingsRegistry` works each value out afresh from all the files that it has. A missing line counts as the default,
unless all the first voters, and at least three, have the line. The first slice waits until every node that is up has reported its file, so a
waiting publisher cannot win a race with a report.

**Test.** `EarlyDeletionTest.oneFileDecidesNothingInAnyOrderOfStarting` and `norDoesTheOnlyFirstVoterThatIsABroker`.

**Cost.** The rule is part of format 3, and the old one stays for replaying logs of format 2. A new cluster's first message can wait for one more commit.

**Tried and failed.** Letting every missing line count is simpler. It was dropped on paper: one spare that joins an empty cluster without the line would
end retention for all, which `OddNodeTest.trimmingGoesOnUnderANewNodeWithoutTheSetting` forbids.

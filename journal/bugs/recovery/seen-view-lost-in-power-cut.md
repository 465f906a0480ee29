# A power cut takes back a broker's note of the last view, so a rollback can go unseen

**Found by** a review of the checks for rollbacks.

**How it showed.** In the simulator, brokers lost power two seconds after the last message, and came back with an older `seen.*` file. That cannot show a rollback of the voters to any later moment.

**Cause.** The file was renamed with no sync of its folder, since an older name is true too. But the manual says that only the last second can go unseen.

**Fix.** The folder is synced, on the loop that renames the file. No message waits for it.

**Test.** `RecentRollbackTest.aPowerCutDoesNotTakeBackWhatABrokerSaw`.

**Cost.** Each broker syncs its folder once in each second in which anything is ordered.

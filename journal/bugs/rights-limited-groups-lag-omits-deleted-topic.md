# A group with limited rights shows an exact lag of 0 while it has unread messages of a deleted topic

**Fixed.** Found by an independent test of rights and quotas.

**How it showed.** After `shop.returns` was deleted with its messages, a group of a user with `--read 'shop.*'` showed a lag of 0, and then read four messages.

**Cause.** The root listed only live topics as readable, but a reader that names no topics also gets those of deleted ones.

**Fix.** It lists deleted topics too. `lost` and a trim's warning use the same list.

**Test.** `LimitedLagTest.aLimitedGroupsLagCountsADeletedTopic`.

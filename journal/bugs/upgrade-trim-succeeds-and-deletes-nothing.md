# While a broker was down in an upgrade, `admin trim` reported success and deleted nothing

**Fixed.** An independent test of upgrades found it: the command printed 50, and the log still began at 0.

**Cause.** In format 3 the root's command answers with the requested position while a broker is down, because 0.3 hid those messages at once. Later releases do not hide them.

**Fix.** That command cannot change, so in format 3 the front answers with the start in its view. A trim that would have to wait for the upgrade [is refused](upgrade-failed-trim-deletes-later.md).

**Tests.** `TrimOutcomeTest.withoutListenersItIsDoneWhenItSucceedsThoughABrokerIsDown` and `oneThatAnUpgradeWouldHoldUpIsRefusedAndDoesNotFollowIt`.

**Cost.** One more request for each trim in such an upgrade.

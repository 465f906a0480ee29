# A forced trim during an upgrade from 0.3 stopped the voters that still ran 0.3

**Fixed.** An independent test of upgrades found it. The old voters met a command that they did not know, and stopped again at every start.

**Cause.** The leader checked the format of `Decide`, which wraps an admin's change, and not of the command inside. Each kind of change had to check for itself on the front, and this one did not.

**Fix.** `RootMachine.refusalOf` checks every command, wrapped or not, and the front checks every admin's change before it goes to a leader that may be older. `Upgrade.formatOf` also looks inside a command, for records, constants and components marked `@Since`.

**What failed.** A passing refusal from the leader made the client use up revisions as fast as it could for 10 s, and end with a timeout. The leader's refusal is now final.

**Tests.** `UpgradeStepsTest.aLaterFormatsCommandIsRefusedUnderAnAdminsTicketToo` and `ReleasesTest`.

**Cost.** The leader walks each command once by reflection. Slices do not pass there.

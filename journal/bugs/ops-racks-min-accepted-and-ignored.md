# `racks.min=2` is accepted and shown where it has no effect

**Fixed.** Found by an independent test of operators' procedures.

**How it shows.** A message was acknowledged with only one rack running. Status showed `racks.min` 2, `ready` true, `one_rack_left` false and no warning.

**To stage it.** Let a member die under release 0.5, and upgrade the others without removing it. Set `racks.min=2`, stop the second rack, and publish. More simply, set it on a lone node with f = 0, although `weft admin faults 0` is refused while it is set.

**Cause, from reading the code.** `RackRule.applies` needs format 6 and an f above 0. `SettingsRegistry.set` checks neither the setting's format nor f.

**Fix.** The change is refused with its reason while f is 0 or the cluster lacks format 6 (`RackRule.whyNotInsisted`). From format 7 on the root checks it, so that it cannot race a change of f. Before that the node that takes the request does.
A file with both `faults=0` and `racks.min=2` is refused at the start. A cluster that has the pair from 0.6 goes to `racks.min=1` with format 7.

**Tests.** In `RacksTest`, `theSettingIsRefusedOrHoldsWithOneCopy` and `theSettingIsRefusedWhileAMemberHoldsUpTheUpgradeThatBringsIt`, and `ConfigurationTest.whateverIsWrongIsNamed`.

**Cost.** Such a file needs an edit before the upgrade. A value that a file adds during an upgrade from 0.5 still takes effect only when that ends.

# `racks.min=2` is accepted and shown where it has no effect

**Open.** Found by an independent test of operators' procedures.

**How it shows.** A message was acknowledged with only one rack running. Status showed `racks.min` 2, `ready` true, `one_rack_left` false and no warning.

**To stage it.** Let a member die under release 0.5, and upgrade the others without removing it. Set `racks.min=2`, stop the second rack, and publish. More simply, set it on a lone node with f = 0, although `weft admin faults 0` is refused while it is set.

**Cause, from reading the code.** `RackRule.applies` needs format 6 and an f above 0. `SettingsRegistry.set` checks neither the setting's format nor f.

**Fix to try.** Refuse a setting that cannot hold, and say why.

**Test.** `RacksTest.theSettingIsRefusedOrHoldsWithOneCopy`, which is expected to fail. The case of an unfinished upgrade has none yet.

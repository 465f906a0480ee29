# After `kafka.group.expiry` was raised, an idle group lost its offsets early

**Found by** an independent test that followed up suspected faults with Kafka's clients.

**How it showed.** The expiry was raised from 32 s to 128 s, and the offsets went after about 68 s.

**Cause.** A group's idleness was stored as a number of sweeps, and the time between sweeps grows with the setting.

**Fix.** It is stored in seconds. A listener adds its time only to groups that it also had at its last sweep, so a change of coordinator counts nothing twice.
The note has a unit, for which a listener of 0.2 leaves the group alone. A count that 0.2 stored is taken for one second a sweep, the least that it can have been.

**Test.** `GroupExpiryTest`, which runs a listener's sweeper in the simulator.

**Cost.** Groups that were idle at the upgrade can be kept for up to one more expiry time. Each change of coordinator adds one sweep.

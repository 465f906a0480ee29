# A recovery gave up groups that their running sequencer still had

**Found by** an independent test of suspected faults.

**How it showed.** With one sequencer, both brokers lost their disks. About a fifth of 100 groups lost their positions.

**Cause.** Only standbys were asked. Asking the owner is not enough: a shard that the loss holds up gets a new generation, which
drops its state and cannot load.

**Fix.** A node keeps a generation that it has itself succeeded until a later one has stored a checkpoint, and the recovery asks
it. An owner runs ahead of what has committed. So it gives a whole bucket only if every change to it has a grant, and otherwise
only its groups, where an unconfirmed commit does no harm. The names in such a bucket go back as before.

**Test.** `LossRecoveryTest.whatALoneSequencerRemembersIsKept`.

**Cost.** One store into an array for each batch. After a new generation on the same node, the old state stays in memory until the
first checkpoint. There is one new request, from format 3 on. Reasoned, not measured.

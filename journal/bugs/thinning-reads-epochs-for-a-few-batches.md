# Brokers read the epoch archive over full links, to free a few batches

**Fixed** before any release. Found by `publish.RecoveryTest`, after [thinning](../dead-bytes.md) had landed. It cost only time. All figures are simulated.

**How it showed.** Among 48 brokers near their capacity, waits grew to between 477 and 885 ms in the last seconds, long after the faults.

**Wrong guesses.** Repair running out of patience, moves, and steering away from the fullest brokers all depend on a wait of 10 s. A count of the bytes by service showed fetches of the epoch archive instead.

**Cause.** Batches that are sent twice leave small segments that are a quarter dead. To free 12 to 25 kB, each holder read all the epochs that such a segment spans, about 500 kB.
The holders did so together, from the same few brokers, whose links then queued for 370 ms. Only the rewriting is paced.

**Fix.** While the log grows and its disks have room, a broker begins a pass only when it has 1 MiB to gain.

**Test.** `publish.RecoveryTest`, unchanged. The longest waits in the last four seconds of its three cases were 477, 435 and 534 ms, and are now 163, 99 and 126. Before thinning they were 119, 111 and 127.

**Cost.** Under load a broker keeps up to 1 MiB more of dead bytes.

**What is left.** A pass that does begin still reads the epochs unpaced, and for all buckets. Its cost grows with the cluster's traffic, while the 1 MiB does not. That was not measured on a large cluster.

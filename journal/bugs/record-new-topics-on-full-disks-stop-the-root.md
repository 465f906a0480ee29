# Creating topics on full disks stopped the root

**Fixed in 0.7.** Found by an independent test of full disks.

**How it showed.** On disks that were full to the last byte, an admin client created about 5,000 topics with long names and settings. The voters then waited for space, and no trim worked, also after a restart.

**Cause.** Voters own about 4 MiB beyond their state, and the table of topics may grow to 32 MiB. A shortage held back only the shards.

**Fix.** The leader knows how much its own log can still take once its disk lets it grow no further. Each part says how a command can add to the state (`Growth`).
New topics, partitions, users and quotas need 3 MiB. Changes that can free disks, such as a retention or a deletion, need half of that. The cluster's own work is never refused.
Going by the shortage alone would have missed voters whose disks are full while the brokers' are not, and refused while the voters have room.

**Test.** `FullDisksTest.noChangesOfTopicsOutgrowTheRootsFiles`.

**Cost.** While the leader's disk is full, a topic's first message waits. Only the leader's disk counts, so a majority of followers whose disks alone are full can still be outgrown.

# The leader's copies of each descriptor

## The problem

The root's leader sent each descriptor 23 times: to 4 followers, to the 16 nodes at the top of the tree even with no reader, and to 3
replicas of the archive. That bounds ordering by one machine's link.

## Options

| Option | Result |
| --- | --- |
| Every voter always feeds its own index server | Not built. A follower hears of a commit with the next append, and two of four get appends only every 25 ms. Making them prompt takes the messages and syncs that `Quorum` saves |
| A narrower top of the tree | Not built. Every reader would wait for one more hop |
| Only nodes on which nobody waits leave the leader | Chosen. They got their epochs with 50 ms heartbeats already |
| A follower runs the whole `Archiver` | Not built. It would act on a directory that is a tick old, and a second role would have to fail over |
| The leader asks a follower to store a block, and commits its place itself | Chosen. A follower that fails costs 500 ms of archiving, and needs no recovery |

## Measured

`EpochTreeTest.theLeaderSendsEpochsOnly`: 16 simulated nodes, f = 2, 1,000 single messages a second, no reader. The leader's kB in 2 s:

| | Raft | Epochs | Archive | All |
| --- | --- | --- | --- | --- |
| Before | 1,911 | 2,946 | 392 | 5,249 |
| After | 1,891 | 0 | 0 | 1,891 |

Each change removes its own column. A node with a reader follows the leader as before, so the tail takes the same path, and the leader sends
4 copies and one for each such node at the top. With readers on all 16, only the archive's copies are saved.

## What went wrong, and the cost

`FullDisksTest` found that a follower's writer kept a block that the leader had stored itself meanwhile, and never came out of the shortage
with it. The follower now drops it after 500 ms, and the leader writes alone during a shortage.

A node opens a connection to the leader when its first reader comes or it is given a shard, and a standby is up to 50 ms further behind.

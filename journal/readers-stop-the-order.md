# A crowd of readers stopped the order

**The problem.** Publishers once stalled for 94 s under `shared.conf` on a starved machine, and status advised a recovery that was not needed. To see it again, four nodes with f = 1 and heaps
of 1 GiB were held to four cores, and offered 150,000 messages of 100 bytes a second, with that workload's 1,860 members. With the client on the same few cores only the client fell behind. With the client
free, and no kill at all, the log's end stood still for 108 s, until the readers left. The shards went from generation 12 to 48 without one of them starting.

**The causes,** from thread dumps and the logs:

1. A filtered reader that was behind scanned the entries alone, on the index server's loop, and began as soon as it connected. A turn ran 1,024 such scans before it sent anything. So readers took the server for dead, and began again on the next.
   Shards load through that loop.
2. A move that only balances or gathers went ahead cold after 10 s, and so ended four shards that worked.
3. A shard that confirms nothing gets a new generation every 4 s, and must then reach a later epoch. One whose node lags by more than that never starts.

Each row is one run of 60 s with the changes above it, on a machine whose load average was 20 to 70. So only the large differences count.

| Change | Acknowledged a second | What still stopped |
| --- | --- | --- |
| None | 23,000 and 5,000 | Every shard, for good |
| A turn's tasks get 5 ms. Readers that are behind take turns, and a pass serves all that stand within it | 76,000 | Every shard for 34 s, after a cold move |
| Only the first few in the queue fetch. An optional move is dropped if it is not warm | 77,000 | One shard for 45 s |
| The time before a new generation doubles | 77,000 | Nothing. Readers got all that was ordered. No shard was silent in this run, so it does not show what this change gains |

**Not chosen.** A second index server for the shards would isolate them fully, and double the epochs that a node receives and keeps. Keeping a silent shard's first epoch across generations is exact,
and changes what old entries of the root's log do.

**Wrong guess.** The kills were thought to matter. A change of leader is enough, and a starved cluster has those by itself.

The simulator charges nothing for computing, so the third change has no test of its own.

# Queueing near capacity

**Problem.** With 888 brokers that were 83% busy, the wait after the leader's kill was 7.9 s and rising ([69](69-a-thousand-machines.md)).
A cluster that was briefly behind did not catch up, because each of its timeouts read a queue as a failure and added work.

This entry was written after the changes, from their commits. The measurements that led to them were not kept, so it cannot say what each
gained alone. The figures below were taken afresh.

## What added work, and what changed

| What happened | Change | Commit |
| --- | --- | --- |
| Repair copied at `repair.rate`, which is more than a small link carries | Beside appends it takes short steps, and rests three times as long as each took | 2a2dfe9 |
| A publisher's ping waited behind its batches, so a full link looked silent and the batches went to another broker as well | A second connection carries only pings. Each false alarm also adds 30 ms of patience with all brokers, up to 500 | 2a2dfe9 |
| A writer left a replica whose link was full, and wrote its backlog again | It asks both behind the appends and beside them, which tells a frozen node from a full link and from a slow disk. A replica that is only slow finishes what it was sent | 2a2dfe9 |
| A full segment was closed while its last batches waited for earlier ones, so they were written again | It stays open until they are ordered, for some seconds at most | 2a2dfe9 |
| Shards were balanced right after a failover, so publishers waited twice | No balancing for 2 s, which doubles up to 32 while failovers follow one another | 72ce8e9 |
| One wrong suspicion after another moved live shards | Each suspect of the last 10 s that is still alive adds a ping to the next suspicion | 72ce8e9 |
| A leader that alone missed several voters declared them dead one by one, for seconds | It hands over the lead | 72ce8e9 |
| On 194 machines, a shard went on suspicion to a standby that was still loading, and its publishers waited over 10 s | Suspicion moves a shard only to a standby that has said it is warm. A verdict still moves it | 0098191 |

Admission by delay, which [67](67-uneven-brokers.md) named as the next thing to try, was not built.

## Simulated

`RecoveryTest` gives brokers links that differ by a factor of two, at the rate of batches that the large run had, and fills the clients'
links to 90%. It kills two brokers at 2 s, and cuts the power of a shard's owner at 4 s and of the leader at 6 s. These runs are from its draft, in which
the sizes and shares were arguments. "Before" is 5b248b5 and "after" is fe413f7, so the few other commits between them count too. One seed.

| Brokers | Share of their links | Before: longest wait, and that of the last second, ms | Resent | After | Resent |
| --- | --- | --- | --- | --- | --- |
| 96 | 0.60 | 931, 142 | 0.2% | 182, 168 | 0 |
| 96 | 0.70 | 1,315, 176 | 0.3% | 259, 249 | 0 |
| 96 | 0.76 | **10,860 and rising** | 45% | 359, 201 | 0 |
| 96 | 0.82 | **12,254 and rising** | 55% | 564, 399 | 0 |

With 968 brokers the cure is only partial ([104](104-a-few-full-brokers.md)).

**Wrong guess.** We had blamed the leader's kill. In the runs that collapse, the wait starts to rise when repair does, a second after the brokers
die, and then grows by most of a second each second. Halving the load on the clients' links, at shares of 0.6 and 0.7, changed little.

The simulator charges for bytes on links and not for processor time, which is what one-core machines run out of. On real machines the old code did not
collapse at the load that we could try ([101](101-old-and-new-on-the-same-machines.md)).

**The cost.** After false alarms a publisher takes up to 0.5 s longer to leave a broker that has really frozen. Repair on a busy broker may get
only a quarter of the time, so a segment stays short of a copy for longer. Publishers and writers open a second connection to a peer that is late.

# What must still work on a full disk?

## 151. Owning the space to vote, start, read and trim

At 2a076a4, groups' commits used up the reserve about 200 s after publishes were refused. The voters then stopped on a failed
write and could not start again, so nobody could trim. Every `FullDisksTest` test failed before this change.

### Causes

| Cause | Change |
| --- | --- |
| Segments of epochs and checkpoints could take the last byte | They leave a quarter of the reserve |
| A start writes a new log into the spare, which was the tiny log of `init` until the second snapshot | The spare is kept as long as the log, and the log 4 MiB longer than its records |
| A log that could not grow stopped the node | It is replaced by an early snapshot, within the two files. A write with no room waits |
| With no archive, epochs pile up in the root's state, to 128 MiB | Shards hold back, so the state stays within the headroom |
| A large slice waited for space, ahead of those that close segments | It is proposed inline |
| A crash between the log's two renames left no spare | The older log is taken as the spare |
| Index servers dropped epochs that no archive had, so reads hung (with a cache of 32 KiB) | They keep them during a shortage |
| A client's last attempt timed out, and hid the reason that earlier ones had been given | The error carries both |

### Options

None of the rejected ones was built.

| Option | Verdict |
| --- | --- |
| A ballast file, deleted when the disk is full | A program that is still writing gets those bytes first. The simulator's `takeAllFreeSpace` is such a program |
| Files large enough for the worst case | 128 MiB of epochs and 64 MiB of entries, twice, on every voter and in every test cluster |
| The root refuses all slices at a lower bound | A deadlock. After a restart no inventory ends until old segments close, that takes a slice from every shard, and a broker deletes nothing before its inventory |
| Each shard counts its own allowance | It would start again with each generation, and status could not say why commits wait |
| Drop epochs that have no messages | It would let commits go on for ever, and is the better end. It needs an epoch log with holes |
| A fact in the view, with two levels | Chosen |

Commits stop first, because they are what fills the disk, and so that a group can still be joined and read. But joins, resets,
descriptions and given-up batches each make an epoch too, so the second level stops everything after 1 MiB.

The refusal is passing, not final. A shard gives it without a commit, which a final answer may not do, and consumers carry on by
themselves after a trim.

### Results

Three nodes at f = 1 on tmpfs of 132 MiB, with a reserve of 32 MiB and 300 groups committing: 178,811 commits went in after
publishes were refused. Free space then stayed at 8 MiB on the fullest disk, no node stopped, and publishes worked after a trim.

It costs a voter about 16 MiB of disk with the default settings, where it was up to 8.

### The root's log is scrubbed too

A quiet log lasts for minutes, and was read only at a start.
Now a log that is 10 s old is read back with direct I/O, and replaced from memory if it is damaged.

### A mistake

The first direct reader passed a heap buffer and let the JDK align it. JDK 17 throws when it frees that memory for a larger read,
so real nodes stopped at their first scrub. The simulator cannot see this, and the first test of a real file had passed.
`AppenderTest.aNewThreadReadsMoreAndMoreUncached` now reads as the scrub does.

## 250. Two things that went wrong on full disks

### A recovery could give up what a journal held

After a power cut, a replay may need new blocks. On a full disk it fails, the copies count as missing, and status advised
`weft admin recover`. That measures the copies' files alone. `LossRecoveryTest.whatIsStillInAJournalIsNotGivenUp` failed on that advice.

| Option | Verdict |
| --- | --- |
| Serve the records from the journal | A second read path for a state that ends when 16 MiB are freed. Not built |
| A fact in the root's view | The root would have to hear of each start and each replay. Not built |
| Ask the brokers | Chosen. A recovery asks every running broker about each lost segment anyway, and such a broker now refuses. Status asks before it advises a recovery |

A plan that was made while the broker was down would still have passed, since the catalog does not list it as a holder. So a plan
is void once any broker has started since. To give up a journal that can never be replayed, stop its broker.

### Voters took what a trim freed

`FullDisksTest.anotherProgramTakesTheLastBytesEarly` fills the disks after 5 s of load, and a trim did not end the shortage.
It freed 300 to 700 KiB on each node, for a reserve of 256 KiB. But each voter had used some of its headroom meanwhile, and at once
grew its log and its spare by up to 256 KiB each. That left 27 to 198 kB.

Now a voter grows beyond 3 MiB of headroom only with sixteen times the growth free. Comparing with `disk.reserved.bytes` would tie the
root to a broker's setting, though they may be on different disks. The price: a voter can meet a full disk with 3 MiB, not 4.
Shards hold everything back after 1 MiB.

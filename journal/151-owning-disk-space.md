# Owning the space to vote, start, read and trim

At 2a076a4, groups' commits used up the reserve about 200 s after publishes were refused. The voters then stopped on a failed
write and could not start again, so nobody could trim. Every `FullDisksTest.row24` test failed before this change.

## Causes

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

## Options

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

## Results

Three nodes at f = 1 on tmpfs of 132 MiB, with a reserve of 32 MiB and 300 groups committing: 178,811 commits went in after
publishes were refused. Free space then stayed at 8 MiB on the fullest disk, no node stopped, and publishes worked after a trim.

It costs a voter about 16 MiB of disk with the default settings, where it was up to 8.

## The root's log is scrubbed too

A quiet log lasts for minutes, and was read only at a start.
Now a log that is 10 s old is read back with direct I/O, and replaced from memory if it is damaged.

## A mistake

The first direct reader passed a heap buffer and let the JDK align it. JDK 17 throws when it frees that memory for a larger read,
so real nodes stopped at their first scrub. The simulator cannot see this, and the first test of a real file had passed.
`AppenderTest.aNewThreadReadsMoreAndMoreUncached` now reads as the scrub does.

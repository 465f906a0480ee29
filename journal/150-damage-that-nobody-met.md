# Damage that nobody met, and a status that was wrong about full disks

Four reports about 2a076a4. Each test named here was run before its fix.

## The scrub read the page cache

It read 145 MB, none of it from the disk. The simulator damaged cache and medium alike, so no test could tell. It now has
`flipBitUnderCache`, which ordinary reads see only after a power cut. With it `theScrubReadsTheMediumAndNotTheCache` failed.

| Option | Verdict |
| --- | --- |
| Drop the file's pages first (`posix_fadvise`) | Not in Java 17, and it would evict what readers at the tail need. Not built |
| Direct I/O in the scrub alone | The repairer's check would still find the cached copy good and list it again, for ever. Not built |
| Direct I/O in `CopyChecker`, which the scrub, the inventory and repair share | Chosen |

It costs real reads at `scrub.rate`, also on a small log that fits in memory.

## Open segments were never read

A quiet writer keeps a segment open for ten minutes, and checkpoints and epochs are always quiet. Even a reader's complaint
waited for the segment to close. In the simulator, damage on f brokers was still unseen after 60 s.

Reading every open copy would make a busy broker read back all that it writes. So a pass takes only the copies that were
already open when the last pass ended, 5 s earlier. It has half of the scrub's time at most.

| What to do about a damaged open copy | Verdict |
| --- | --- |
| Retire the segment, and report the copy once it has closed | Closing needs every shard. While one is away, status would call known damage safe. Not built |
| A table of damaged open copies in the catalog | A new snapshot format for a state that lasts for milliseconds. Not built |
| Take the node out of the segment's replicas in the view, and mark it as closing | Chosen. No new record, and the segment closes without that holder |

One more fault of the kind: nothing checked a file's header. An open file with a damaged header is deleted at the next start,
so that copy was counted and not there. Every check now starts with the header.

## A publish was acknowledged while four of six disks were full

It had three copies. Status was wrong. It asked brokers for 4 MiB beyond the reserve, which is the margin that lets a refused
writer back, while a writer that had never been refused needed room for its own bytes only. With 1 or 3 MiB beyond the reserve,
`statusSaysFullExactlyWhenPublishesAreRefused` got an acknowledgement, found the message on three disks after a power cut, and
failed on the status. By the code there was a second way too: an append into a reused file asked for no room at all.

Now the margin belongs to the disk and not to the question. One refusal makes the disk full for every writer until the margin is
there, and the question is an append of no bytes.

## Appends rewrite a block that holds acknowledged bytes

| Option | Verdict |
| --- | --- |
| Start every append on a new block | Up to 4 KiB wasted for each sync, so 40 times the space for a lone 100-byte message, and offsets would differ between replicas that sync at different points. Not built |
| State the requirement, and test exactly that | Chosen |

The requirement is weaker than atomic sectors: a write that is cut off must leave each byte old or new. The simulator tore only
whole sectors, and now tears within them too. Nothing failed. A disk that garbles the whole block is a second simulated fault.
On f disks it loses nothing: the inventory reads open files through and repairs them, and the restart rule covers a voter whose
log has lost its end.

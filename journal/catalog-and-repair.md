# How are copies tracked, checked and repaired?

## 22. The catalog

### Deleting a copy safely

A broker that comes back after its copies were made elsewhere should delete its own. The catalog says "you do not hold S",
but a repair may put S on that very broker before the deletion runs. A read barrier does not help, and neither does a lock on
the broker: its report of the new copy can time out, and commit after it has asked again and deleted.

So leave to delete is itself a command, and a node's commands carry rising numbers. A report that was overtaken is refused.
Trimmed segments need none of this, because trimming is final. A broker sees the trim point in its view and deletes by itself,
so the root sends nothing for a trim.

### Damage

We considered having a broker mend a damaged copy in place, without the root. It reports the copy missing instead, so there is
one repair path and the status shows it. The file stays until f+1 others count. If every copy is damaged, the log stops,
repair asks all brokers for each run of records, and the log goes on if the damage lay in different places.

At first any I/O error in a check counted as damage. On review, a broker that was out of file handles would then have struck
off all its copies. A file that cannot be opened is now skipped.

### Millions of segments

Rows lie in pages of primitive arrays, and segments are grouped by their set of holders. Counting what is under-replicated and
planning repair then look at groups only. We drove the catalog alone with 7 M segments on 48 brokers, from a throwaway
program around the tests' `LoneCatalog`, once for each version, on a busy machine:

| | First version | `e175df5` |
| --- | --- | --- |
| Memory for a segment | 42 bytes | 42 bytes |
| Trimming 100,000 | 22 s | 37 ms |
| Loading a snapshot | 11.4 s | 2.2 s |
| Saving one | 3.2 s, 147 MB | 1.6 s, 175 MB |

We had guessed that removing from the front of a sorted array would be cheap enough at a few segments a second. It is, but an
operator's trim removes millions. A command now deletes at most 2,048 segments, and the client repeats it.

Saving ran on the root's loop, and at this size stalled the log for over a second. [Later](fault-tests.md#55-faults-on-real-processes) it was
made to encode only what has changed.

`CatalogScaleTest` with `-Dweft.segments=7000000` now does this through the catalog's commands. At 7092992, at a load average of 75,
a snapshot had 129 MB. The first took 774 ms and the next 19 ms, and copying and loading one 1.8 s. A page of an inventory took
14 ms, losing a broker 7 ms and a step of a trim 38 ms. Kestrel fills 2.6 M segments of 128 MiB in a day, not the million that was planned on,
so a week is 18.5 M of them. At that size (19155d1, load 40) the snapshot had 342 MB and took 2.7 s and then 55 ms, loading took 6.5 s, and
a step of a trim 58 ms. A real voter never takes that first snapshot, as it encodes pages when they change. Segments of 1 GiB need an eighth of all this.

### Age without a clock

Trimming by the time of day would delete early after a step forward. The root keeps its own clock, which leaders advance by
their monotonic clocks, and up to 256 marks of (time, end of the log). The cost is that downtime does not count towards age.

### Do the tests notice?

We removed seven guards, one at a time, and ran the store's simulator tests. Five were caught: the sync before `SYNCED`, the
wait for the last replica, the folder sync of free files, the order of a node's commands, and the f+1 condition for deleting.
Two were not: the replica's incarnation check, and reading through a file that was left open, which the scrub covered up. Each
has a test now, which fails without its guard.

## 150. Damage that nobody met, and a status that was wrong about full disks

Four reports about 2a076a4. Each test named here was run before its fix.

### The scrub read the page cache

It read 145 MB, none of it from the disk. The simulator damaged cache and medium alike, so no test could tell. It now has
`flipBitUnderCache`, which ordinary reads see only after a power cut. With it `theScrubReadsTheMediumAndNotTheCache` failed.

| Option | Verdict |
| --- | --- |
| Drop the file's pages first (`posix_fadvise`) | Not in Java 17, and it would evict what readers at the tail need. Not built |
| Direct I/O in the scrub alone | The repairer's check would still find the cached copy good and list it again, for ever. Not built |
| Direct I/O in `CopyChecker`, which the scrub, the inventory and repair share | Chosen |

It costs real reads at `scrub.rate`, also on a small log that fits in memory.

### Open segments were never read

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

### A publish was acknowledged while four of six disks were full

It had three copies. Status was wrong. It asked brokers for 4 MiB beyond the reserve, which is the margin that lets a refused
writer back, while a writer that had never been refused needed room for its own bytes only. With 1 or 3 MiB beyond the reserve,
`statusSaysFullExactlyWhenPublishesAreRefused` got an acknowledgement, found the message on three disks after a power cut, and
failed on the status. By the code there was a second way too: an append into a reused file asked for no room at all.

Now the margin belongs to the disk and not to the question. One refusal makes the disk full for every writer until the margin is
there, and the question is an append of no bytes.

### Appends rewrite a block that holds acknowledged bytes

| Option | Verdict |
| --- | --- |
| Start every append on a new block | Up to 4 KiB wasted for each sync, so 40 times the space for a lone 100-byte message, and offsets would differ between replicas that sync at different points. Not built |
| State the requirement, and test exactly that | Chosen |

The requirement is weaker than atomic sectors: a write that is cut off must leave each byte old or new. The simulator tore only
whole sectors, and now tears within them too. Nothing failed. A disk that garbles the whole block is a second simulated fault.
On f disks it loses nothing: the inventory reads open files through and repairs them, and the restart rule covers a voter whose
log has lost its end.

## Which copies stay, as of 0.6

The broker keeps a damaged file until the segment is repaired, because it may have the only good copy of some records.

When the catalog has more candidates than it needs, it first keeps the most machines, then two racks if two count, then copies that count on brokers that are staying, and then the most racks.
Last it prefers original copies, which keeps the number of [copy sets](../docs/internals/segments.md#placement) low.

A node numbers its commands to the catalog, and the catalog refuses one that has been overtaken. Otherwise a delayed report of a new copy could list a copy that has been deleted since.

The scrub first checks a copy that a reader has complained about. The complaint alone changes nothing, since the damage may have happened on the way to the reader.
Next come copies that have been open for a while, and then closed ones. The first round begins at a random copy, so that frequent restarts leave none out for good.

# The catalog

## Deleting a copy safely

A broker that comes back after its copies were made elsewhere should delete its own. The catalog says "you do not hold S",
but a repair may put S on that very broker before the deletion runs. A read barrier does not help, and neither does a lock on
the broker: its report of the new copy can time out, and commit after it has asked again and deleted.

So leave to delete is itself a command, and a node's commands carry rising numbers. A report that was overtaken is refused.
Trimmed segments need none of this, because trimming is final. A broker sees the trim point in its view and deletes by itself,
so the root sends nothing for a trim.

## Damage

We considered having a broker mend a damaged copy in place, without the root. It reports the copy missing instead, so there is
one repair path and the status shows it. The file stays until f+1 others count. If every copy is damaged, the log stops,
repair asks all brokers for each run of records, and the log goes on if the damage lay in different places.

At first any I/O error in a check counted as damage. On review, a broker that was out of file handles would then have struck
off all its copies. A file that cannot be opened is now skipped.

## Millions of segments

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

Saving ran on the root's loop, and at this size stalled the log for over a second. [Later](55-faults-on-real-processes.md) it was
made to encode only what has changed.

`CatalogScaleTest` with `-Dweft.segments=7000000` now does this through the catalog's commands. At 7092992, at a load average of 75,
a snapshot had 129 MB. The first took 774 ms and the next 19 ms, and copying and loading one 1.8 s. A page of an inventory took
14 ms, losing a broker 7 ms and a step of a trim 38 ms. Kestrel fills 2.6 M segments of 128 MiB in a day, not the million that was planned on,
so a week is 18.5 M of them. At that size (19155d1, load 40) the snapshot had 342 MB and took 2.7 s and then 55 ms, loading took 6.5 s, and
a step of a trim 58 ms. A real voter never takes that first snapshot, as it encodes pages when they change. Segments of 1 GiB need an eighth of all this.

## Age without a clock

Trimming by the time of day would delete early after a step forward. The root keeps its own clock, which leaders advance by
their monotonic clocks, and up to 256 marks of (time, end of the log). The cost is that downtime does not count towards age.

## Do the tests notice?

We removed seven guards, one at a time, and ran the store's simulator tests. Five were caught: the sync before `SYNCED`, the
wait for the last replica, the folder sync of free files, the order of a node's commands, and the f+1 condition for deleting.
Two were not: the replica's incarnation check, and reading through a file that was left open, which the scrub covered up. Each
has a test now, which fails without its guard.

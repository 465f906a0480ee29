# Failed disk calls, and rival copies

## The problem

The store took a failed call for a fact: a rename that timed out had not happened, a deletion that failed was done, and a file's name said that it was good.
Independent tests lost acknowledged messages in three ways: [a stalled rename](bugs/store-stalled-disks-destroy-both-copies.md), [a bad file that stayed](bugs/store-start-deletes-repaired-copy.md) and [a disk that came back](bugs/store-damaged-old-copy-hides-repaired-one.md).

## Options

Only the chosen ones were built. The others were judged by reading.

| Option | Verdict |
| --- | --- |
| List the folder again after every failure, and rebuild the table | Heads, the pool and imports own files that the table does not know, so all would have to stop. It also reads every footer for one bad file |
| Stop the node after a timeout | One stalled disk of several would cost the vote and the good disks |
| Remember exactly what is unknown: a copy's second name, and the deletions to try again | Chosen. `Disk` promises that a failed call has had its effect before a later one succeeds, so the next open settles it |
| Try rivals in turn, until one passes its check | Fetches and a recovery's measure would still see only one, and two damaged rivals would be lost |
| Read rivals as one, record by record, and make them one when the segment is sealed | Chosen. Nothing above the store knows of rivals |

A start cannot choose between rivals, since only the catalog knows a segment's length.

## Cost

No format changes. Rivals are read through on the keeper's disk loop, which delays the inventory. Piecing them together needs room for one more copy.

# Does the store keep its promises on real file systems?

An independent test of 286d04fa, 6d4bb325, and that with the fix below. Three nodes with f = 1 ran on ext4 and XFS over loop devices, and on tmpfs, with one or two disks each, with
io_uring and with threads. The load changed every few seconds between nothing and 54 MB a second. A power cut was a shutdown of the file system without a flush of its journal, which
tears no block and loses no drive's cache. After each of over 50 faults a second node was cut, and every acknowledged byte was read without it.

The faults: cuts of all nodes, also during starts and during the first starts on data of 0.1, 0.2 and 0.3; disks wiped, rolled back, reordered, removed, failed, frozen, filled
and short of inodes; files flipped, zeroed, shortened, overwritten with another and deleted.

## One loss

A growing copy's `.part` file was shortened. Fifty seconds later no segment was short of copies, but without one other node the log could not be read.

The evacuation had noticed, and distrusted the copy so that it would be read through at its seal. But that flag also meant "struck off already", so the scrub and readers' complaints passed
the copy over, and nobody told the root. The epoch log's segment can stay open for hours. The evacuation now hands the copy to the scrub as a suspect, which also covers sealed copies.
Of ten files deleted under load, one was noticed in 30 s before the fix. After it, all of eleven were.

## A false alarm

In ten minutes on 48 brokers, at 280 MB/s each, the scrub once called a copy damaged on a broker that had no fault. The first guesses were an extent that was used again too early, and a race with evacuation.
Reading showed neither: a reader looks whether its extent was freed after it has read.

A commit takes what fits in 2 MiB and in its extent, so under a heavy load it may end within a record. The scrub took an open copy's durable bytes as its length, and so found the last record cut.
The copy was struck off and repaired, though every byte was right. The scrub's tests had records of at most 600 bytes and a light load. `HiddenDamageTest` now gives the same warning without the fix.
The warning did not say where the copy failed, so it is not proven that this was the case on that broker.

An open copy is now checked up to its last whole append. Ending commits only between appends would not do, since a record may be larger than a commit. Excusing a cut last record would hide a damaged length.

A seal also shortened the file before it marked the copy as sealed, so a check in between could find an open copy short. It now marks first.

## Other failures

| Seen | Judgement |
| --- | --- |
| One replay had read 83% when its 31 s ended, after a wiped disk and a cut | Not explained. The machine's load average was 300, and that reader could not tell slow from stuck. The same seed passed later, with one that can |
| After an upgrade from 0.1, leaders changed every few seconds for 70 s | In the same minutes. A second run passed |
| Publishes were refused as full with disks at 154, 318 and 317 MiB, and later at 80, 327 and 318. With 0.3: 318, 317 and 289 | Open. Two brokers took nearly all copies |
| Beside 100 messages a second, a replay of 160 MB took 7 to 26 s. With 0.3 it took 5 to 12 s, and with no publisher about 1 s | Open, and only a hint, since the machine was busy |
| Data of 0.1 on disks that are full to the last byte elects no leader | The same with 0.3. Status says that the voters wait for their disks |

With `retention.bytes=250MiB`, a disk held up to 451 MiB under load and 270 MiB at rest. In eleven minutes a node's resident memory rose from about 250 to 380 MiB, and its open files stayed near 300.

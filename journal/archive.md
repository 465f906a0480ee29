# How does a topic outlive the log?

The log mixes all topics, so keeping one for a year meant keeping all for a year, and nothing could be compacted. Kafka Streams, Connect and
MirrorMaker 2 did not start. A Streams count whose changelog was made by hand came back as 1, in place of 101, after a trim. Kestrel's load fills its disks in 17 hours.
[The internals](../docs/internals/archive.md) describe the result. Only the choices with figures were built both ways. The others are reasoning.

## Which topics share a file

| Option | Outcome |
| --- | --- |
| Topics with the same retention share files. This was the plan | A topic whose retention changes pins its neighbours' files, or must be split off. If it changes back, a merge of neighbours spans a hole in it. And a file could not be compacted while the gap-free log needed it |
| Shared files first, and each kept topic extracted later | It writes every kept byte twice, and needs a third kind of job |
| **A series for each kept topic, beside one for the whole log** | No change of settings moves a file, and expiry goes by the floors that existed already. It costs many small files when kept topics are many |

At first one pass over the log copied all kept topics, and stopped at 512 files. With thousands of busy topics that is a file for every few messages. So
topics are copied in tracks of 128, each with a filtered pass. 2,000 evenly busy topics on three nodes with 512 MiB for buffers still gave files of about 20 KB, and
10 MB/s of them in all. One topic on the same nodes gave about 60 MB/s. Packing several topics' files into one object would mend that, and needs counts of references.

## When a topic is kept

The plan was to archive a topic only if its retention exceeds the log's. But the log's can change, and a limit in bytes cannot be compared with one in time. So any topic with its own
retention is kept, and is copied only when the log's start comes within an eighth of the log. If its floor is above that by then, it costs nothing.

Compacted topics are copied within seconds. The default log is never trimmed, so otherwise a restore of Streams would read every value ever written.

## The manifest

A month of Kestrel is 324 M files of 32 MB. If each commit wrote its pages, commits would take turns at five uploads each. So the root collects edits, and a job
folds 256 at once. With made-up pages that are half full, a seek reads five, which is 250 ms from a store that takes 50 ms. The root holds under 0.7 MB, with
the most edits that it allows.

Pages in segments would have put the manifest into every backup. But there are millions, and the catalog's rows for them would pass 40 MB. So pages lie where the files do,
and a backup has the cluster hold replaced objects for a week. Without that, the next fold would delete the head that the backup refers to.

## Smaller choices

- **Segments are deleted by id.** All other kinds go by a floor, which one unlimited topic would pin for good.
- **The role is not in a member's record,** since release 0.3 stops at a role that it does not know. Archivers enlist by a command, and sequencers stand in, so old files need no change.
- **A tombstone ages from the compaction that left it alone,** and not from its publishing. Otherwise turning compaction on could drop a value and its old tombstone at once, just after a reader had got the value.
- **A job has no retries.** Any failure fences it. That was too little for a store that throttles one request in ten: no job ever finished. The store's client now repeats requests.

## Compaction under a burst

50,000 keys of 200 bytes were overwritten 100 times in about 12 s, on three small nodes. Copies run in parallel and one topic's compaction does not, so its files grew to 704 MB.
Within 10 s of the end they were 8.5 MB, and readers got exactly the 50,000 last values. So twice the live size holds only for a rate that one thread can merge.

## An archiver's rate

The aim is 400 MB/s on two cores, and it has not been shown. `bench/archive --nodes 1 --faults 0 --archivers 1 --messages 2800000` gave these single runs, with
MinIO on the same disk of a busy machine. Samples are those of the archiver's process, at 10 ms, for about 3 GB. A third are the compiler's.

| Change | MB/s | Cores | Samples | Of those, compressing |
| --- | --- | --- | --- | --- |
| At first | 179, and 220 without the profiler | 1.3 | 3,931 | 871 |
| Little effort for a block whose sample does not shrink. Files grow by 2% | 194 | 1.3 | 3,243 | 186 |
| Four copies at once, in place of two | 161 | 0.9 | 3,480 | |

The last change showed no gain here. It stays because a copy does nothing while it uploads, which takes longer with a real store. The largest costs left are the upload, whose SHA-256
the client insists on without TLS, and reading back. A run on a machine of its own, with four archivers and the main job's latency, was void: its host withheld
most of the processors, so that even the main job with no archive fell behind.

## Uploads

A warm archiver took 6.8 CPU seconds for a GB on the busy machine: 0.8 for SHA-256, 0.7 for writes of 8 KiB to the socket, 0.8 to fetch files back, and 2.4 to read the log and make files.
The S3 library cannot be told to write more at once. Nor does it time out a write, so a store that hung during an upload held the job until it was given up. `S3Http` replaces its adapter.

Four changes were timed together, not apart: writes of 128 KiB, signing without chunks, reading back two sections at once, and reading 8 MiB ahead in place of 64.
In turns on a machine of its own, one archiver went from 282, 337 and 355 MB/s on 2.0 cores to 298, 379 and 396 on 1.8. The ranges overlap. [The runs of 0.4](runs-of-0.4.md#the-archive) have the other rows.
A second run of four archivers and of the main job's latency was void, since its host withheld the processors. Latency with archivers on nodes of their own timed out twice, and has no figure.

Not tried: unsigned uploads, which would save the SHA-256 but weaken a link without TLS, and keeping a file's buffers for the next, whose page faults are about 5% of the profile.

A request that has failed by silence is no longer repeated. With MinIO stopped under load, the status showed it after 25 s, where it had taken a minute.

The adapter had never run over TLS. We expected its write timeout to hang there, since closing a TLS socket waits for a writer that is stuck. It does not.
`S3HttpTest` now covers both schemes, untrusted and misnamed certificates, and a store that goes silent at each stage. The test with MinIO uses TLS.

## What a month costs

This is worked out here for 4 M incompressible messages of 1 KiB a second, or 10.6 PB in 30 days, with f = 2 and a disk of 15 TB in each broker.

| | On the brokers alone | With object storage |
| --- | --- | --- |
| Bytes | 32 PB of disks | 11.2 PB in the bucket, and up to 16 hours on the disks. Sample JSON shrank to a fifth |
| Machines | 2,100 brokers, with full disks | 48 brokers, which send 4.1 GB/s more, and at least 16 archivers of two cores |
| Requests | None | For full files of 64 MiB, 170 M puts, 1,700 M gets to check them, and 170 M deletes. Replaying a day takes 50 M gets |

## The jobs, as of 0.6

| Job | What it does |
| --- | --- |
| Copy | Writes a range of the log into files. Ranges run in parallel, and the root takes them in order |
| Tidy | Expires, joins or compacts one topic's files |
| Expire | Takes off the list the files below the log's start, or those of a topic that is no longer kept |
| Fold | Moves the root's recent edits into the manifest |
| Sweep | Deletes the cluster's own unlisted files from the object store, unless it finds a new mark of a copy |
| Survey | Comes first under each leader. It looks for objects of generations that this root has not leased, which show that it is a copy or was rolled back. A second one then leaves a mark |
| Check | After the root has gone back to an old log, looks for every listed file. Until it succeeds or a recovery has run, no other job begins, and brokers keep forgotten segments |
| Cut, refill | For a recovery, shortens a file, or copies a lost one of the whole log again |
| Adopt | In a restored cluster, copies the original's objects, and lists the copies in their place |

Names have a random part for each job, so a root that uses a generation again overwrites nothing. A job is also fenced if a topic's settings change so that its result would be wrong. Expiry needs no fence, because it goes by floors and the log's start, which are committed first and never fall.

The segments that hold the archive's files may use a part of the disks' [reserve](../docs/internals/disk-space.md#the-reserve), or a full disk could never be trimmed.

A backup only refers to files in an object store, and so does a copy of the cluster. Each has a *hold*, with the last generation that it may list, and a series of its own in the manifest.
A freed object goes into the series of the newest hold that covers it. When a hold ends, its series is freed again for the older holds, and for that of a copy. Only an object that none covers is swept.
The files of jobs that were running when all voters stopped stay until the log is trimmed past them, since the disks may be snapshots.

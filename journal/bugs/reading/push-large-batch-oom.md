# One large batch stopped every broker if many key-sharing readers were at the tail

**Found by** an independent test of readers.

**How it showed** A batch of 15 MB and 100 members of a key-sharing group: each broker in turn stopped with
`OutOfDirectMemoryError`.

**Cause** `Pusher` gave every filter that might match a buffer as large as the whole record, and held them all until the end.

**Fix** A selection's size is worked out from the batch's rows before it is written. A loop sends what it has selected whenever
that passes 4 MiB. An item over 1 MiB is not pushed to a filtered reader, and nothing is pushed that would spend over half of
`unsent_frames`. The reader fetches what was left out. Selecting for one filter at a time was the other choice, but it would
expand a compressed batch once for each filter.

**Test** `MultipliedInputTest.aLargeBatchIsNotCopiedForEveryFilterThatIsPushedTo` measures a simulated node's live buffers.

**Cost** One more pass over a batch's rows for each filter, and a round trip for a filtered reader that wants over 1 MiB of one
batch. Reasoned, not measured.

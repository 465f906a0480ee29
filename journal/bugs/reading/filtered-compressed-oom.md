# One filtered reader of compressed batches stopped the nodes in turn

**Found by** an independent test of readers.

**How it showed** ZSTD batches with one repetitive 1 MB message among 300 small ones. The node that read them for a limited user
ran out of buffers, and then the next.

**Cause** A replica guessed a selection's size from the number of chosen messages, so 5 KB became 1 MB. Readers budget by stored
sizes.

**Fix** `SelectionFrame` adds up the chosen rows, and sends the record whole if that is smaller, so an item is never larger than
its record. It also sends a compressed batch whole if that would expand to over 2 MiB, since many disk threads select at once.
Only readers that may read everything fetch from replicas, and a node still filters for limited users. Old clients gain too.

**Test** `MultipliedInputTest.aSelectionIsNoLargerThanItsCompressedBatch`: the reader received 20 MB, and now under 1 MB.

**Cost** Each filtered reader receives and expands the whole of a compressed batch of over 2 MiB. Reasoned, not measured.

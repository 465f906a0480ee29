# Kept topics' files fill the catalog, and no trim gives publishers room again

**Fixed.** An independent test within the documented limits saw a status that was not ready, with 9,900 compacted topics on nodes of 1 GiB, and again with 19,000 retained ones and an empty log.

**Causes.** Without an object store each file is a segment.

- The catalog kept segments in pages of 256 ids, since batches die in about the order of their ids. Files do not, so one file could keep a page of 4.9 kB alive. About 2,000 such files filled a small voter's share.
- A topic's small files were joined only after eight new ones. A full catalog refuses batches, so those never came.

**Fix.** A `SegmentPage` packs the rows that it has, and a lone one counts about 330 bytes. While half of the share is taken, a topic is tidied after two new files.

**Not chosen.** To leave the files out of the share would keep publishers going, but nothing would then bound the voters' heap.

**Tests.** `CatalogTest.segmentsThatOutliveAllTheirNeighboursTakeLittleRoom` and `ManyKeptTopicsTest` fail without the fix. The runs with thousands of topics were not repeated.

**Cost.** Dropping a segment moves up to 5 kB. Small files are rewritten more often while the catalog is crowded. Snapshots are unchanged.

**Limit.** Each kept topic still has a few files, so tens of thousands of them need an object store, or voters of more than 1 GiB.

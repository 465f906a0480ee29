# A broker whose files were deleted while it ran refused its own folder at the next start

**Found by** an independent test of the core.

**How it showed.** All files in a running broker's folder of segments were deleted. Repair filled it again, and the status was whole. At the next start the node stopped, and said that its segments were of another cluster. With two such brokers nothing could be read, and the advice to empty their folders would have lost data. No release had this fault.

**Cause.** The empty file that marks a folder as this cluster's was written only at a start.

**Fix.** It is made again, if it is missing, before each new copy and at each probe of the disk.

**Test.** `DeletedFilesTest`.

**Cost.** One more `open` for each new copy. If the mark alone is deleted from a stopped node, or within 5 s of a stop, the node still refuses the folder and deletes nothing.

**Rejected.** Accepting an unmarked folder whose first records match the cluster's. The folder of the cluster from which a backup was taken would pass that test at the restored one.

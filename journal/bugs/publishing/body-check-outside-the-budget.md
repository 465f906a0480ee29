# Each lane's check of a compressed batch took up to 32 MiB outside the memory budget

**Found by** a reading of [the fix for malformed bodies](../reading/malformed-body-reads-empty.md). It was not shown on a running node.

**How it showed.** With `lanes=8`, large compressed batches could take 256 MiB of heap at once, where a node of 1 GiB has about 120 that are in no share. With the default of one or two lanes it fitted. No release had this fault.

**Cause.** Each lane expanded a batch by itself, into a copy on the heap.

**Fix.** One thread of a broker checks all batches that expand to over 1 MiB, in turn (`BodyCheck`). So the checks take 32 MiB, and 2 MiB for each further lane.

**Test.** `LargeBodiesTest`.

**Cost.** A lane waits while another expands a large batch. Not measured.

**Rejected.** A share of its own would have shrunk all others, and a refusal would have had the batch sent again.

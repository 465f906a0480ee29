# A reader in the archive gets nowhere while each `seek(e.start())` is overtaken by a further loss

**Fixed.** It was a lead from an independent check of a record of clients' requests, and the simulator showed it.

**How it showed.** A reader named a kept topic, and a busy one with a short retention. If that floor rose between each refusal and the next request, it was told again at the same position and got no message.

**Cause.** The archive refused a request if anything that the reader had yet to read was gone, however far ahead. `seek(e.start())` accepts only what was gone at the refusal.

**Fix.** A further loss lies at or above the floor that the reader has accepted. So the archive serves it up to there, and tells it only then. Each round reaches the floor of the round before.

| Option | Why it lost |
| --- | --- |
| The seek accepts what is gone by then | It would pass losses that nobody was told of, in other topics too |
| Serve up to the first lost message | The index knows a partition's last hidden message and not its first. The accepted floor is the bound that it does know |
| Send a page with the refusal, and keep it for the seek | The seek accepts later marks than the page was read under, so the page could have a value whose tombstone they excuse |

**Limit.** Dropped tombstones and a recovery's losses are still told at once. Those come far less often than a floor rises.

**Test.** `RisingFloorsTest.andALateSeek`, which now wants every kept message.

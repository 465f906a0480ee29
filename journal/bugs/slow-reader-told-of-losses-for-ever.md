# A reader in the archive gets nowhere while each `seek(e.start())` is overtaken by a further loss

**Open.** It was a lead from an independent check of a record of clients' requests, and the simulator showed it. Nothing is lost untold.

**How it showed.** A reader names a kept topic, and a busy one with a short retention. If that floor rises between each refusal and the next request, it is told again at the same position and gets no message.
A floor rises about once a second, so it takes a handler, a quota or a machine that delays every round by that much.

**Cause.** The archive refuses a request if anything that the reader has yet to read is gone, however far ahead. `seek(e.start())` accepts only what was gone at the refusal. So each exception is true.

| Option, none built | Why not |
| --- | --- |
| The seek accepts what is gone by then | It would pass losses that nobody was told of, in other topics too |
| The archive serves up to the first lost message | Right, but the index knows a partition's last hidden message and not its first, and it moves every telling |

**What to do.** `seekToKept(e.start())` accepts what is gone when it is called. That helps unless the requests themselves take a second.

**Tests.** `RisingFloorsTest.andALateSeek` is expected to fail. The two before it show that a prompt seek and a late `seekToKept` get everything.

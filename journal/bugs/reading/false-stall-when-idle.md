# `stallTimeout` made polls throw on a healthy cluster whose log was only idle

**Found by** an independent test of readers and groups.

**How it showed.** With a timeout of 2 s, readers that went through a feed server threw `UNREACHABLE` 30 times in 40 s.

**Cause.** A feed server with nothing new cannot be told from one that cannot read for the first 3 s of a pull, and that time counted as a stall.

**Fix.** A subscription that seems stalled asks for the end of the log. If it is there, it is being served. This holds for every kind of source.

**Test.** `MemberLifeTest.aReaderThatGoesThroughAFeedServer`.

**Cost.** A reader with a `stallTimeout` asks for the bounds a few times while it seems stalled. It needs a new client.

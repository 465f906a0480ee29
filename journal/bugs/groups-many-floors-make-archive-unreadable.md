# A reader whose topics had over 2,048 floors could read nothing from the archive

**Fixed.** Found by an independent test of readers and groups.

**How it showed.** With 2,400 floors, every `seek(e.start())` met the same exception.

**Cause.** A group's limit on marks also cut off those that a reader sends.

**Fix.** A request takes 1 MiB of marks, which is about 30,000 with short names. Beyond that, a digest stands for each topic's floors. If one of those has risen since, the reader is told again, and `seek(e.start())` goes on.

**Test.** `AcceptedLossesTest.thousandsOfFloorsDoNotShutTheArchive` and the one after it.

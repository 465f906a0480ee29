# A topic setting that was undone during a slow copy archived messages twice

**Fixed.** An independent record of clients under faults found it. `index.keys` was set and unset while one upload took 5 s. kcat then got 196 records of 130, and none once the files had been joined.

**Cause.** The setting moves a topic to another track of copies, which copied the same range. When the topic came back, only the jobs that reached beyond its end were fenced. The first job lived on, and its file was listed beside the other. `compact` does the same, in either order.

**Fix.** The root takes no file that ends at or below its topic's end. A job that survives a topic's return has only such files of it.

**Test.** `ArchiveTest.aSettingThatIsUndoneDuringASlowCopyDoublesNothing`.

**Cost.** None. It needs format 7, and files that overlap already are not mended.

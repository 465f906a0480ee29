# Some calls shared a tag

**Guarded.** Found by reading the code. No fault came of it.

Four tags of release 0.5 each belong to several records, such as `0xBAC4B030` to `ReadObject`, `ReportPlace` and `NotedChange`. No service takes two with one tag, since `Routes` would refuse to start.
They stay: they are in root logs and on the wire to 0.5, and a new tag would mean serving both for as long as that is supported.

**Test.** `FormatsTest.noTwoRecordsShareATag` allows those four and no other.

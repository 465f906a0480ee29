# A group that has never committed misses tombstones untold if it sought first, or read before any topic was kept

**Open.** An independent test of [the fix for such groups](model-group-without-commit-misses-tombstones.md) found three cases that it missed. One is fixed.

| The first member | Cause | State |
| --- | --- | --- |
| Its handler threw | The group was told only after the poll's delivery | Fixed: that commit is now sent before the first message is handed over |
| It sought before its first poll | Sought slots are left out of that commit, since it would store the seek | Open |
| It read before the cluster had a kept topic | That commit is sent only in a cluster with an archive | Open |

**A fix to try.** A request of its own that only marks the group, and that any new group's member awaits. It would also end [the crash's window](groups-crash-at-first-delivery-misses-tombstones.md), but must not stop reading on full disks.

**Tests.** `LaterLossesTest.aGroupWhoseHandlerThrewIsNotNew` fails without the fix. The two after it are expected to fail.

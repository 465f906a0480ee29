# Readers wait for one server of a lost zone after another

**Fixed.** It cost only time. On separate machines a lost zone stalled readers for 971 ms, and publishers for 177.

**Cause.** Each part of a client found silence out for itself, and took the next server in its list. Servers of one zone are neighbours there, and a client prefers its own zone.
A subscriber also grew more patient with each relay that it left.

**Fix.** All loops of a client share one record, `Silences`. Every frame that arrives is noted there, and so is each server that a publisher, a reader or a call has given up.
Its rack is doubted too, unless another of its servers has spoken meanwhile. Every choice of an index server, a relay, a replica or a node to ask takes the least doubted first. A doubt ends with a word, or after 2 s.

| Slowest delivery, simulated ms | Before | After |
| --- | --- | --- |
| A zone is paused | 589 | 286 |
| The same, and readers have clients of their own | 530 | 352 |
| The same, through relays | 2,440 | 426 |
| The leader's zone | 535 | 368 |
| Readers have clients of their own | 515 | 362 |
| The same, through relays | 1,695 | 465 |

Nodes that read for subscribers keep no racks in their record, since they have the cluster's own verdicts.

**Test.** `LostZoneTest` and `SilencesTest`.

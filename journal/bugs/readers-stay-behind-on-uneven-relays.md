# Among 64 uneven relays, some readers stayed 10 s behind for minutes

**Open.** They pass over nothing untold. Those that fell behind the log's start got `TrimmedException`.

**What to do.** Keep minutes of log, and leave room on every relay's link. [A small run](read-readers-never-leave-full-relays.md) shows why readers stayed in 0.6.

**How it showed.** In [ten minutes at full size](../where-the-time-goes.md#ten-minutes-at-full-size), 13 of 75 client machines had deliveries over 2 s late for half a minute or more, and up to 196 s in all.
Those clients had good links and were under 60% busy where we looked. The five weakest relays had links of 66 to 96 MB/s, against a usual 229, and the weakest sent 59.

**Cause.** Not traced. The run did not record which head served whom. A crowd that is behind may stay at a head whose link has no room for it to gain.

**Fix.** [Readers now leave full servers](../losing-ground.md). But [at that size](../machines-of-0.7.md#the-answer-for-kestrel) readers of one to eight clients still fell out of retention.

**Test.** `UnevenLinksTest` has the small cases.

# A leader whose own link was capped blamed a healthy voter

**Found by** `SlowNodeTest.theTailIsBackWithinASecond`, when other changes shifted its timing.

**How it showed.** The leader's link was capped at 200 kB/s. It listed another voter as badly connected, and the lead then changed twice. Publishers' p99 was 0.9 s, more than a second after the fault.

**Cause.** The request to measure went on new connections, and so waited twice in the link's growing queue. The first answer came after 450 ms, and said that the leader was silent.
With one broken link, the rule blamed the other end.

**Fix.** The request goes on the connections that the pings already use. A leader that hears most voters late blames itself for a single broken link.

**Test.** That one, unchanged. It also passes with three seeds for each case.

**Cost.** None. The margin is still small: of 18 seeds of this case, one missed the second before the change, and another one misses it now, with a p99 of 0.7 s.

**Tried and failed.** The second change alone named the right node, but just as late.

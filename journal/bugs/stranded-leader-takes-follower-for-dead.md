# A leader whose links lost large packets kept the lead for good, if one follower never got a beat

**Fixed.** Found by `BrokenLinksTest`, when one more round trip in each node's join had shifted its seeds.

**How it showed.** The leader's frames above 1,400 bytes never arrived. Nothing committed, and nobody else was elected.

**Cause.** Such a leader gives up the lead if the others can elect one of themselves, which it judged by their echoes. Each new connection to one follower began with the stuck entry, so no beat reached it, and it counted as dead. It kept asking for votes, but the other follower got beats and stayed loyal.

**Fix.** A follower that asks the leader for a vote counts as running, and as one that entries do not reach.

**Test.** `BrokenLinksTest.publishingResumes`, with `OWNER_TO_VOTERS` and `SMALL_PACKETS` at seed 14. It showed in one of 22 seeds.

**Cost.** None. The rule applies only once nothing has committed for six election timeouts.

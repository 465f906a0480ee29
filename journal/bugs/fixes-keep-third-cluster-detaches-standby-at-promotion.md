# A retired cluster's answer makes a healthy standby refuse its promotion, for good

**Open.** Found by an independent test of the fixes to promotions, which brought it. No release has it.

**How it shows.** West follows east, takes over, and detaches east, which goes on running. North follows west and takes over. North is lost. West's files still have `follow = east`.
`weft admin promote` at west says that it has been detached, gives it that role for good, and advises emptying the folders of the log's last copy. It showed twice on real processes, and not with east stopped.

**Cause, from reading the code.** `PartnerLink.askEach` also asks the addresses of `follow`. `PromotionProbe.hasDetached` takes any answer with the same history and another pair's id for a detachment, even that of a read-only third cluster.

**Fix to try.** A read-only cluster's word does not count there, as in `CutSource.requireServed`.

**Test.** `GuardedTakeoverTest.aRetiredClusterHasNoSayInAPromotion`, which is expected to fail.

# On 450 busy brokers, a lost rack stalls publishers for seconds

**Fixed in part.** A lost rack now stalls them for under a second. A lost leader took 0.8 s in one run and 1.6 s in another. Nothing is lost.

**What to do.** Give brokers two cores or more, and leave them room.

**Found by** `bench/machines`. With brokers of one core that were 70% busy, killing 23 nodes stalled publishers for 6.5 s, and the lead changed three times.

**Causes.** [The leader's remedies fed each other](../remedies.md), and its search for brokers that could take others' excess held up its thread for seconds.

**Fix.** Remedies come in rounds behind one gate, and neither that search nor the writers' choice of replicas goes through all brokers again and again.

**Test.** `LostRackTest`, `RemediesTest` and `TakerSearchTest`. None shows the lost leader's stall, which takes cold code on a real machine.

**Cost.** See [the design](../remedies.md#what-it-costs).

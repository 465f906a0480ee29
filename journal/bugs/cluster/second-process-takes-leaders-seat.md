# A second process with the leader's id voted as the leader, and acknowledged messages were lost

**Found by** an independent test of administration, on real processes.

**How it showed** A process with an empty folder and the running leader's `node.id` took the leader's seat after about a second. With two
short pauses and the first process killed, it elected the follower that was behind, and hundreds of acknowledged messages were replaced.

**Cause** `Restart` dropped an answer that carried its own id, so no leader seemed to answer. After 20 rounds it took its seat although a
majority was running.

**Fix** No seat is taken while the running voters can elect a leader, or while two processes answer as one witness. A follower refuses a
survey in the name of the leader that it hears, which covers a second process that cannot reach the first. A process that does not listen at
its advertised address first asks who answers there, and stops if it is another. That also ends two processes with one id and address ending
each other's incarnations for ever.

**Test** `SecondProcessTest`: beside the leader, a follower, a leader that it cannot reach, and at a cold start, each with its own address
and with the first one's. Seven of eight failed. `AdvertisedAddressTest` has whole nodes.

**Cost** A cold start waits until one of the two processes stops, and says so. Where `advertise` differs from `listen`, a join and each
round of a restart begin with a call to the node itself, which takes up to 2 s and 0.5 s if a network drops such calls. It is a new request,
on a connection of its own. Two processes that cannot reach each other, and of which no voter can reach both, are still not found out at a
cold start. Reasoned, not measured.

**Tried and failed** Removing the 20 rounds alone left a cluster without a leader (`RandomSuccessionTest`, seed 93): a majority of the best
log's seats ran, but their own logs had other members. So the test is now whether one of them could be elected by its own log. Having the
leader refuse any new identity while the old one is live delayed every restart by half of `root.election.timeout`.

# A drain counted a broker whose disk was full

**Found by** an independent test of the fixes, by reading.

**How it showed.** With f = 1, one of three brokers was full. A drain of another was accepted, and publishes were then refused as full. Also, `weft status` and the web page showed a broker whose disk had failed as plain `up`.

**Cause.** The root decides a drain, and only a broker knows whether it has room. The status had no place for a failed disk.

**Fix.** The node that takes a drain asks the other brokers, as status does (`BrokerRoom`). If too few can store, it names those that cannot in the command (`DrainBeside`), and the root counts them as down. So the refusal uses the ticket up, and no late copy drains the node. Before format 3 there are no tickets, and that node refuses by itself.

The status and the page ask the root for the brokers whose copies do not count (`ListUnfitBrokers`), and mark them. It is a request of its own, since older clients read the status's record.

**Test.** `DrainBesideAFullDiskTest`, and `DrainBesideADeadDiskTest.itIsListedForTheStatusUntilItsDiskWorksAgain`.

**Cost.** A drain takes one more round trip, or 300 ms for each round in which a broker is silent. One new command in format 3. A broker that fills after the drain has begun is still named by the status alone.

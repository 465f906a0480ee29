# A drain hides the last Kafka listener

**Found by** an independent test of the operator's tools, from reading.

**How it showed.** With the only listener drained, or the others down, no node was offered to Kafka's clients, though the drained one still ran.

**Cause.** A drained node was left out of the topology whenever there was another broker.

**Fix.** Drained listeners stay in it while no other is up, as neither brokers nor relays. Every node works that out from the view, so listeners agree as they did. A refusal of the drain would not cover a listener that fails later.

**Test.** `DrainedListenerTest`.

**Cost.** None.

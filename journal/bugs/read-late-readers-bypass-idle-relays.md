# Late readers of a topic crowd the brokers and lose ground, while the relays stay idle

**Fixed.** Found by an independent test of readers on shaped links.

**How it shows.** The relays sent nothing for 40 s or more. Readers fell 30 s behind, and acknowledgements 15 s. With 32 readers, retention overtook them.

**To stage it.** Publish 4 MB/s to three brokers with links of 14 MB/s, beside three relays with no limit. Let twelve clients open the topic 10 s back. With `useRelays(true)`, all catch up within 10 s.

**Cause.** `PlannedSource` follows the advice to use a relay only if the reader shares keys or has reached the log's end, which such a crowd cannot do without relays.

**Fix.** With relays, a late reader follows the advice to subscribe if five or more want its topic, or if it loses ground. Sending every one there made 500 with different filters wait longer for their turns: 5.3 s in `ManyFiltersTest`, which allows 5. Brokers as heads still wait for the tail, since they would only add a crossing of the same links.

**Test.** `UnevenLinksTest.lateReadersOfATopicShareARelayAndCatchUp`. As real processes, all twelve were level within 10 s, with acks on time.

**Cost.** A lone replay of a topic that many follow crosses one more link.

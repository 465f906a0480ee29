# Near the peak, readers' moves have heads gather twice, and publishers fall behind

**Fixed in part. The moves of 0.7 brought it.** Nothing acknowledged is lost, but publishes can time out, and readers can fall out of retention. Both are told.

**Found by** `bench/machines`, with 48 brokers and 64 relays at 95% of their peak. Publishers lost a tenth of their rate within half a minute, for good. Release 0.6 carried that load on the same machines. [The runs](../machines-of-0.7.md#the-answer-for-kestrel) have the figures.

**Cause,** from reading and from what two changes gained. Frames queue on the way to a starved client, whichever relay sends them. Its readers were moved away from their crowds, so another head gathered the same bytes.
Parts join again only where room has been seen, which is nowhere on a busy ring. So the heads took ever more from the brokers, up to 2.6 times what was published.

**Fix.** A crowd is split only if it is most of its head's work. Heads then gathered 1.56 times, where 0.6 has 1.23, and the ack p99 was still 9.8 s against 0.2.

**What to try.** [Letting parts join without proven room](../alternatives/join-crowds-without-proven-room.patch) as well gave 1.32 and 0.3 s, in one shorter run. But the moves then do not end in one case of `UnevenLinksTest`.
A client whose readers are held at several relays at once is its own limit, and should move nobody. The new pacing of heads' late fetches was not ruled out as a second cause. If neither mends it, take the moves out.

**Test.** `WholeCrowdsTest` shows the split. None shows what is left.

**Cost.** A reader of a small crowd stays with it, even if only its own way to that head is slow.

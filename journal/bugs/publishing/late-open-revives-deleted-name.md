# A late copy of an open brought a publisher's deleted name back

**Found by** a review of the code, and shown in the simulator.

**How it showed.** A name was opened, closed and deleted. A copy of the first open then created it again, for its old principal and in the room that the deletion had freed.

**Cause.** An open names the identity that it replaces, and that was 0 for every missing name.

**Fix.** For a missing name it is a random negative number, which the bucket's owner draws again after every deletion and every refusal for lack of room. Clients of every release
already ask again with whatever a conflict tells them, so old ones are protected too. Nothing is stored, since a new owner draws a new number.

**Test.** `LateCopiesTest`, "an open, then the name's deletion".

**Cost.** Reasoned, not measured: the first open of a name takes two round trips, as later ones do. That includes the names of Kafka's idempotent producers.

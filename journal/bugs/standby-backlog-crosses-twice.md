# A standby that was behind fetched much of its backlog twice

**Fixed.** Found with `bench/standby` before release 0.6.

**Cause.** A `Fetcher` asks a second replica when the first has been silent for four usual waits, and at least 100 ms. It learns the usual wait slowly, from many answers.
A standby that catches up gets few, of 8 MiB each, and at 80 ms a new connection or one lost packet is silent for longer. So both replicas sent the step, over the links that were already full.

**Fix.** Towards the other cluster of a pair it waits for at least a second. A broken connection is still noticed at once.

**Test.** `CatchingUpTest`, where 2.0 bytes crossed for each that was published.

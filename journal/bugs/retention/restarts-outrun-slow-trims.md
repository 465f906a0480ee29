# Retention stands still while reads are slow and sequencers keep restarting

**Found by** a simulated test of trims. **Fixed.**

**How it showed.** With each fetch delayed by a second, and the root's leader restarted every 4 s, the log's start did not move for a minute.
With fetches of 0.3 s and restarts every 3 s, it kept pace.

**Cause.** To prepare a trim, a new indexer needs a chain of reads, each of which waits for the last: up to five to find the samples around the trim point, and more than four to replay
from there on a node that has just started. It is replaced before the chain ends, and the next begins again.

| Option | Result |
| --- | --- |
| The root remembers how far each search has got ([patch](../../alternatives/trim-search-progress.patch)) | The search then took one read in place of five. The replay alone still outlasted the indexer, so no trim was gained |
| [A quicker start of the indexer](../../one-trim.md) | Tried earlier. The log still kept up to 36,000 of 60,000 messages |
| Also store a replay's partial counts | Not built. This replay had only 1,300 positions, so it probably waited for its first digest, and had nothing to store |
| Force the trim after a while | Not built. Kafka's offsets would jump and readers be told of losses, on a cluster that has room |
| Only prepare the log's end ahead | Half of the buckets were never counted that far. The start did not move |
| The quicker start, with reading ahead for indexers only | Shards did not finish their takeovers at the test's seed, so the trim waited for their groups |
| The same for shards too, but nothing prepared ahead | It passed the test's seed. Two others stood at 29,000 and 36,000 |

**Fix.** It took three parts.

- Whoever reads on in the archived epochs has up to 32 small blocks fetched ahead.
- A new indexer loads its samples at once, and takes one at the trim point as it passes that.
- If indexers have moved in the last 30 s, and a trim point is not stored by the time that all of the log of its day is due, the leader names the log's end instead. That needs no search and no replay. It is trimmed once it is due.

**Tests.** `SlowTrimTest.retentionGetsOnThoughFetchesAreSlowAndSequencersRestart` asks for a start above 35,000 of 90,000. Eight seeds reached 45,000 to 60,000.
With a restart every second, retention [still lags](../retention-lags-through-constant-restarts.md).

**Cost.** While such restarts last, the log can hold three or four times its retention. An indexer may stand at a trim point for up to 2 s while it stores a sample.

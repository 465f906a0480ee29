# Retention stands still while reads are slow and sequencers keep restarting

**Found by** a simulated test of trims. **Open.**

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

Nothing is lost. Retention catches up once an indexer lasts, and `weft admin trim --force` frees space at once.

**Test.** `SlowTrimTest.retentionGetsOnThoughFetchesAreSlowAndSequencersRestart`, which is expected to fail.

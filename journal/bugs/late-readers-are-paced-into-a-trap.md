# Late readers lost ground on an idle cluster, and readers at the tail were held when a gap closed

Found by a study of what readers cost.

**How it showed.** Four readers that were 15 s behind lost 4 s in 12, with cores idle. When a publisher's gap of 5.7 s closed, readers at the tail stalled for 1.5 s. Nothing was lost, unless retention overtook a reader.

**Cause.** The budget of late readers yielded to delays that they did not cause. A filtered reader was charged for what was scanned. And a replica judged a reader by the age of the bytes.

**Fix.** Readers yield only to delays above the usual peaks, and are charged for what is sent. The index marks recent entries, and a reader that keeps up with those is not paced. [The journal](../late-readers.md) has the figures.

**Tests.** Four in `LateReadersTest` cover the three causes. `aReaderThatHasLeftTheTailIsPacedAgain` keeps the mark from excusing too much.

**Cost.** Late readers take more of the room, so publishers feel them more. Clients of 0.5 are still judged by the age of the bytes.

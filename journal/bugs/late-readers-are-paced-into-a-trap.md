# Late readers can lose ground on an idle cluster, and readers at the tail are held when a gap closes

**Open.** Found by a study of what readers cost.

**How it showed.** Four readers that were 15 s behind lost 4 s in 12, with cores idle. When a publisher's gap of 5.7 s closed, readers at the tail stalled for 1.5 s. Nothing is lost, unless retention overtakes a reader.

**Cause.** There are three, and [the journal](../late-readers.md) has their figures and a plan. The budget of late readers yields to delays that they do not cause. A filtered reader is charged for what is scanned. And a replica judges a reader by the age of the bytes.

**Tests.** Four in `LateReadersTest` are expected to fail, which cover the three causes. `aReaderThatHasLeftTheTailIsPacedAgain` passes, and must go on doing so.

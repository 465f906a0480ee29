# How do hundreds of groups follow the log for the cost of its bytes?

**The problem.** Release 0.5 does for each reader what could be done once. [A delivered GB costs 2 to 14 CPU seconds](cost-of-readers.md), where plain TCP costs 0.7, and [late readers lose ground](late-readers.md).
Each subscriber had a reader of its own in the server, a copy of each chunk and a selection from it. Members behind the tail each scanned the log alone, and readers of the whole log used no server unless there were relays.

**The choice.** A head gathers a stripe once into blocks, which keep the log's order. Readers with equal filters wait at the same position, and share one selection and one frame's bytes. [The internals](../docs/internals/relays.md) describe it.

## The one rule

**A block names the positions and the keys that it covers, and holds every message there.** A reader is served only from a block that covers its whole filter, and takes only a frame that begins where its last one ended.
So safety needs no agreement on who is a head, and [the model](../spec/stripes.pml) has none. Each of these slips is easy to make, and breaks the model.

| The slip | How the code avoids it | `fail:` line |
| --- | --- | --- |
| What is in flight when the filter changes counts for the new keys | A stripe's filter never changes. Another stripe has its own connections | `UNNAMED_PIECES`, `WIDENS_OPEN_BLOCK` |
| A later push has come, so the earlier batch is taken for empty | A push speaks only for its own span of offsets. The rest is fetched | `ABSENT_IS_EMPTY` |
| A push is sealed before its entry comes, or a block reaches the root's end while a fetch is open | Only an `Assembler`'s chunks go into blocks | `SEALS_UNORDERED`, `ADVANCES_TO_HEARTBEAT` |
| A block of a narrower stripe answers a wider filter | `Filter.covers` | `NARROW_ANSWERS`, `COPY_KEEPS_KEYS` |
| A server has dropped a block and sends the next, or a reader takes the start of a block again | Frames follow one another exactly | `TAKES_GAPS`, `TAKES_WHOLE_BLOCKS` |
| A head that a trim has overtaken goes on at the log's start, or serves a block that lies across it | Such demands fail as `TRIMMED` | `TRIMMED_IS_EMPTY`, `SERVES_TRIMMED` |
| Blocks outlive a recovery, or a reader turns to a server of another history | They are dropped, and connections name their history | `KEEPS_BLOCKS`, `ANY_SERVER`, `ANY_PARENT` |

## The design that lost

[The prototype](alternatives/read-stripes.patch) sorts each block by topic and slot, so that any subscription is a few byte ranges of it. The first design went on from there: a fixed cut of the keys in the view, a head for each stripe, and readers that merge several stripes by position.
We worked that out against the code, and modelled it. Only the prototype's part of it was ever run, so these reasons come from reading and from arithmetic.

| What it met | What it would have needed | With blocks in the log's order |
| --- | --- | --- |
| A member of 1,000 topics has a run for nearly every message | One frame shared among equal filters | That is the whole mechanism |
| Runs of one slot are too short to compress. A full reader would get [1.04 bytes for each where it gets 0.28](cost-of-readers.md#release-05-under-it) | Compressing again, once for equal filters | A batch that is wanted whole passes as it is |
| Every reader, also of everything, must sort each message back into order | A second kind of chunk, and 25 bytes a row for 14 | Nothing to merge |
| One quiet or slow stripe holds up a reader that merges | Advances at each epoch, numbered heartbeats, and credit for each stripe | A reader has one server |
| Clients of 0.5 know no rows | The old service, kept beside the new | They share the same blocks and frames |

So shared frames were needed anyway, and with them the sort gains only where filters differ. Selecting then costs a copy for each distinct filter, which is less than sending it. [Groups of one size get equal ranges](ranges-of-slots.md).

A merge has one real use: it spreads a few very heavy readers over all servers. With six readers of everything on eight brokers, links carry the log 9 times with merged stripes, 14 times with a head for each reader, and 8 times if they read directly.
Direct reading already exists, so such readers keep to it. No reader is too heavy for one head, since it has only one link itself.

That is also why advice stays. The first design had heads send a lone reader away, with no rates reported. But only the rates tell six heavy readers from six light ones, and one table that sees all readers can also keep the servers' loads even.

## Other choices

| Question | Choice | What lost |
| --- | --- | --- |
| How does a stripe widen? | The gathering that is ahead goes on in a wider stripe, and those behind end there | Beginning the wider one at the hindmost stalls the others, and fetches twice |
| Which stripe does a late reader get? | Its own filter's, until it meets others | The head's whole stripe. A replay of one small topic would then fetch the whole log, if a full reader shared its head |
| Where is a selection kept? | Nowhere. It lasts for one answer to one loop's cohort | Keeping it with the block needs locks and a second account of memory, and helps only readers that are out of step |
| Which loop sends to a client? | One at random | By filter, as in 0.5. All members of one topic's groups then met on one loop |
| When is a block sealed? | At once, and then it rests for 0.3 ms for each frame that it has caused, up to 10 ms | Counting subscribers, since a thousand idle ones would delay the one that is busy |
| Are blocks kept on a relay's disk? | Not built. Older ones are gathered again from the brokers | |

**Wrong guesses.** A gathering that was far behind first learned so only at its next heartbeat, and had 100 ms of unpaced fetches. `OverloadedReadersTest` caught that.
The first measurement of groups that share keys was made before they had equal ranges, so nothing was shared: 5.3 + 7.1 CPU s/GB at 50,000/s, and a collapse at 150,000.

## The result

`bench/readers 'full prime=8' 'members rate=50000 prime=8'`, three runs of each release in turn, on 32 cores with JDK 25. The new code is 3a722a45, with [the lent loop](cost-of-a-frame.md) and [lanes](one-loop-for-a-lane.md). No run had a violation.
Cost is CPU seconds for a delivered GB, as servers + clients. **The host was short of processors,** and more so in 0.5's runs: they waited 244 to 1,078 CPU seconds for it, against 23 to 229. That overstates the gain in latency.

| Load | 0.5: cost | Delivery p99, ms | Stripes: cost | p99 | Ratio of costs |
| --- | --- | --- | --- | --- | --- |
| 300 groups of everything, 8,000/s | 2.4 + 2.9, 2.4 + 3.4, 2.5 + 3.5 | 669, 541, 214 | 1.7 + 1.8, 1.7 + 1.8, 1.6 + 1.8 | 23, 36, 23 | 0.61 |
| 30 groups of 16, 50,000/s | 7.4 + 5.0, 16.4 + 10.8, 6.7 + 5.4 | 5,726, 15,524, 6,025 | 4.6 + 5.1, 4.3 + 5.0, 4.3 + 4.7 | 34, 198, 18 | 0.75 |

**Both miss the target of 0.35.** Groups that share keys no longer collapse at 50,000/s. One earlier run carried 100,000/s for 2.7 + 3.7, at a p99 of 135 ms on a nearly full machine.

These are single runs of each, on a quiet host.

| Load | 0.5: cost | Stripes | Also | Target |
| --- | --- | --- | --- | --- |
| `by-topic`, 200,000/s | 12.4 | 11.6 | A p99 of 42 and 37 ms | Missed |
| `many-topics` | 42.0 | 52.4 | 1.22 and 2.02 bytes are sent for each one delivered | **Missed, and worse than 0.5** |
| `compressed` | 3.7 | 1.9 | 0.97 of the bytes. The median rose from 2.5 to 4.8 ms | Met |
| `one`, 200,000/s | 3.4 | 2.1 | The median is 0.2 ms lower | Met |
| `late` | | | They gain 4.6 s a second. The others' p99s rise 1.63 and 1.53 times | Missed, narrowly |

Each byte of `many-topics` crosses two links, so its heads share next to nothing. Heads are ranked by a filter's first topic, and its groups name different ones. Ranking by slots alone where a filter names many topics should mend that, and has not been tried.

**Frames are what is left.** In a profile of that run, a third of the sending loops' time was the kernel waking readers, and no step of selecting took a tenth. A frame cost a server about 60 µs, whether it had 19 or 48 KB.
The prototype was measured on another machine, where 0.5 cost half as much, so its 0.35 is not comparable. It has not been run beside this design.
[A later page](where-reading-time-goes.md) has the limit, a longer rest and newer figures.

## What it costs

A head is one more crossing of a link, and its rest adds up to 10 ms. A slow broker holds up all of a stripe's topics. One hot slot cannot be split.
Readers with `keyShare` have every nth slot, so a head that serves them takes in all slots.

## Who reads which way, as of 0.6

| The reader | Its path |
| --- | --- |
| Has limited rights, or a [quota](../docs/quotas.md) on reads | A subscription, because a server must enforce those |
| Reads everything, and there are relays | A subscription |
| Has a filter, and another wants the same messages | A subscription, if there are relays or its batches are small |
| Is one of five or more that want the same, or of nine that want the whole log | A subscription, unless each takes so much that every broker would be a head for only a few |
| Any other | Direct |

A topic's readers meet at the first server in its rank. If they are too much for one, the topic is cut into ranges of slots, which go to the next servers in rank. So a head takes in only its own slots, however many groups share them.
Readers with equal filters move together, further down the rank, when their server has well over its share. They get several heads only if they are too much for one.
A server whose readers get the log later than others, or keep away from it, counts as smaller for some minutes.

Messages keep their publishers' checksums all the way. If a publisher wrote a wrong one for a message of an intact batch, the server corrects it, so that filtered and unfiltered readers see the same.

A batch that cannot be fetched holds up only the readers that need it, because the others then get stripes of their own. The relays' tree for the whole log is different for each range, so every relay has its turn at the top. A relay whose parent is silent from the start reads that range from the brokers too.

Naming a rack works only if the rack has a copy of most segments, so it has no effect in a cluster with many small racks.

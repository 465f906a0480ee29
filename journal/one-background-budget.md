# One controller for all work that can wait

## The problem

In 0.6 each kind of work had a rate of its own, with floors, patiences and five rules of growth ([how they came](background-work.md), [and for readers](late-readers.md)). It was too slow and too lax at once.

- Rates grew by 4 to 6% in 50 ms, so a wide link took over five seconds to find, and noise held them down.
- Each session's short fetches passed uncharged, so [a crowd made publishes fail](bugs/read-late-crowd-starves-publishers.md).
- "Old" was the age of a segment's last write. All of a segment that was still open went out unpaced.
- A broker that only stores copies had just its disk's time to go by, and could not feel that its link was full.
- What a broker sent to subscribers was never charged.

## The design

| Part | Rule |
| --- | --- |
| `PublishDelays` | Every 25 ms it compares four stages with their usual: a sync, an append here as its writer reports it, this node's own append, and a commit. A quarter more is allowed |
| `UsualDelay` | The ninth decile of intervals without background work |
| Rests | All nodes pause such work for 200 ms in each 2 s, together, by the log's clock. They take up to 500 ms where appends are slow |
| `BackgroundRate` | It grows by up to 15% an interval while it is used. A late interval takes back two steps, brakes, and halves the step |
| `BackgroundBudget` | Kinds get equal parts, and those who queue get equal bytes. Each kind has a floor |
| Readers | Every fetch that is not marked as at the tail is charged. A reader that queues keeps to a `RequestWindow`, and does not ask again while it is told to wait |

Rests are common because nodes share links, disks and cores. One that learnt its usual delay alone would learn the others' work, add its margin, and be outbid in turn. That is reasoned, and `BackgroundBudgetTest` shows only that common rests avoid it.

## What was tried in the simulator

These are single seeds, with 30 late clients on links of 12 MB/s, 60% of which is published. Each row adds to the one before.

| Change | Ack p99 before, meanwhile, ms | Read, of what is left | Fetched for each byte read |
| --- | --- | --- | --- |
| Cuts that compound, with no brake | 30, 69 | 0.37 | 1.29 |
| The brake, and no second asking | 30, 65 | 0.36 | 1.18 |
| The window of requests | 30, 72 | 0.49 | 1.10 |

I took the excess bytes for duplicates. They were mostly reading ahead, whose long frames delayed appends at any rate, and so held the rate at its floor.
With steps of 20%, the first overshoot doubled the p99 of a short repair. With 15%, a slow step once delays rise at all, and requests of at most 2 ms of the rate, it rose by 1.1 to 1.3 times on three seeds, and 2.6 on a fourth.

Charging what brokers send to late subscribers, by itself, took the ack p99 beside 30 of them from 2,400 ms to 29.

## What real processes showed

`bench/late-crowd --link 100 --rate 6000` has three brokers and 300 clients, here 20 to 25 s late, on tmpfs. **These are single runs of forerunners, on a machine with a load of 100 to 190, and the staging changed between them.** They show causes, and are no measure of each change.

| Build and staging | Mean of each second's ack p99 before, meanwhile, ms | Read, of what is left |
| --- | --- | --- |
| The first version, on four cores | 10, 809 | 45% |
| A connecting crowd is not learnt as usual, and the crowd runs at idle priority | 10, 77 | 33% |
| The crowd has four cores of its own, and no floor | 17, 389 | 41% |
| No growth on silence | 12, 630 | 18% |
| Waiting fetchers doze, and each load is a session of its own | 18, 59 | 51% |

No publish failed in those runs.

| What the traces showed | Change |
| --- | --- |
| 300 clients connect before they fetch, and that second became the usual delay: 250 ms, which hid a full link | An idle node learns slowly. A rise that only rests have shown holds until a few intervals in a row are far quicker |
| Writers avoided a broker whose link was full. It heard of no delay, and grew to 128 MB/s on a link of 12.5 | Soon after a delay, silence does not let it grow |
| The readers' floor alone was half of the link or more | It shrinks with over 16 waiting, since a crowd cannot gain by it |
| Waiting fetchers ticked every 5 ms | They tick every 100 ms |
| The nodes were starved with cores to spare, probably since Linux gave their session's weight to the crowd's threads | The benchmark starts each load as a session |
| In `bench/repair`, a writer that had spread its copies counted as pressed for 30 s, which held work at its floor | Only a saturated one does. That repair went from 19 times its limit to 2.4 |

These lost:

- A floor from only the copies that a broker takes from others. Readers keep trying the writer, so eight members lost ground.
- Longer rests whenever work is at its floor. Nodes then rest for different times, and the model's p99 rose to 2.3 times. Now only a delay far above the usual lengthens them.
- Ending an upset at any interval below half of the usual. A real rise with a wide spread was then undone too.

## What it costs

- Beside publishers, paced work stands for a tenth of the time, and so does any read that is not at the tail meanwhile.
- A writer sends each replica up to 50 small notices a second. The main job was not timed with them.
- If delays rise for another reason, work stays at its floor until the next rest or two.

## What stands in the way

- **The target of twice the usual p99 is not shown.** The best run had 3.2 times: 60 to 170 ms for four seconds, while the crowd connected and the read path was compiled, and then about 40. The simulator has 2.2 to 2.5 times, and 0.3 to 0.5 of what is left, where one frame takes milliseconds. Connections and index entries are not charged.
- An upset of several seconds just as work begins is partly trusted, for up to half a minute. In the model, five seconds at 150 ms left a p99 of 88 ms, where 10 was usual.
- **Full cores were not measured, and why replaying groups hurt publishers there in 0.6 is not traced.** The uncharged fetches, the floor and the ticks are candidates.
- Several simulated tests pass narrowly, and shifts in timing have moved them: `KeepingTest` on slow syncs, `ManyFiltersTest`, ten replays and the eight members. An idle budget's savings of 224 KiB, and the half second for which a reader keeps to its window, were chosen with those tests in view.
- Nothing was timed in turn with 0.6, and the final build has had no run on real processes.
- Repair at 60% of the peak on thin links raised the p99 over three times, which is untraced. `Thinner` reads epochs unpaced. Late readers of one client still fetch alone.

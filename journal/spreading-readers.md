# Why did one broker send nearly all that readers took?

## The problem

On eight separate brokers, six readers of everything had one broker send 475 MB/s and the median 7. Delivery took 775 ms at a tenth of the publishing limit.
A light load gathers on few brokers, which saves syncs, and the broker that takes a batch also pushes it to every reader. A lane's weight counted only what it took in.

## Options

| Option | Why, or why not |
| --- | --- |
| Replicas share the pushing | It spreads over f+1 brokers at best, which is two or three of eight. It also adds a hop before the push. Not built |
| Add all that readers take to a lane's rate | Its ceiling is 64 MB/s for each lane, so a few brokers still take most. And a single reader would halve what is gathered. Not built |
| A broker's weight falls once it sends readers 16 MB/s more than it takes | Chosen. With one reader nothing changes |

What a broker sends as a head counts too, unless that is over twelve times what it takes. Then its batches hardly matter to its link, and spreading them would only cost syncs.
Neither number is tuned. Replays and repairs count like any reader, so publishers are not drawn to a broker that serves them.

## Figures

`SpreadReadersTest` simulates eight brokers with links of 50 MB/s, 40 MB/s of publishing and six readers of everything.

With copies, the busiest sends 37 MB/s and the average is 31, so 1.2 times its share. Readers stay within 50 ms of the end.

Eight processes on one busy machine ran `weft bench --rate 20000 --readers 6 --reader-clients 6`, once each.

| | MB/s that each sent to readers | The busiest, in shares | Ack p50 and p99, ms |
| --- | --- | --- | --- |
| 0.5 | 1, 1, 0, 1, 9, 0, 0, 133 | 7.2 | 4.0, 22 |
| Now | 13, 21, 20, 20, 28, 25, 22, 17 | 1.35 | 6.3, 31 |

So where all share one machine and no link is full, spreading seems to cost what gathering had saved. Separate machines were not measured again.

**Heads undid it at first.** Five readers of the whole log were sent to heads, and a head is given up to 256 MB/s. So all six met at one broker, whose link was a fifth of that, and lost over half a second a second.
Without relays, up to eight such readers now read directly, since brokers push to so many. More than that still assume a head's link of 256 MB/s.

Placement can only undo the gathering. With few publishers, each of which uses three brokers, the load is as uneven as a heavy one would be.

# What happens to frames when a node is short of memory?

They wait in order and run to their end. Only a peer that stands still or trickles is closed.

## The problem

Release 0.3 closed whichever connection did not fit. Two cases on healthy clusters showed that this collapses: three nodes with 768 MiB of buffers, and one limited link to the clients.

| Case | The link needs | 0.3 | Now |
| --- | --- | --- | --- |
| 128 clients each publish 8 MB, over 1 Gbit/s | 8.2 s | 96 to 112 lost after 30 s, about 3,450 resends | None lost, 9.7 s, 92 resends |
| 48 readers of one message of 8 MB, over 200 Mbit/s | 15.4 s | 0 or 1 done in 40 to 60 s. 1.49 GB sent in one run | All done in 16.4 s. 402 MB sent for 384 |
| The same with 12 GiB of buffers, so that nothing is closed | | 19 to 24 s, and 26 s | |

The last column is one run each, on a busy machine, with this change alone: brokers gave no credit yet.
Arriving frames doubled their buffers, so those that were half done needed the largest steps and were thrown away. Leaving frames were judged by Netty's count of pending bytes, which falls only when a
whole buffer has gone. The third row shows a second fault: readers asked other replicas for a frame that was flowing, and all the copies shared one link.

## What was chosen

- **Reserve the whole length, or wait unread.** The buffer still grows by doubling, so a peer that only announces a frame allocates nothing, and it gets no place in the queue before 1 KiB has come.
- **Two queues each way.** In one queue a batch of 10 KB would wait behind a gigabyte of large ones. In the burst above, a quiet publisher's longest wait was 319 ms.
- **Small reads while anybody waits.** A read brings up to 256 KiB, and 2,000 waiting connections would hold 500 MB outside any share. With reads of 4 KiB, only the first to wait on each loop holds more.
- **Services reserve before they build.** A feed server does not know a frame's size beforehand. It drops the piece, waits, and asks its cache again, so a waiting pull holds nothing. A subscription that has waited two
  heartbeats reads its batch from the replica a second time. That is the cost.
- **A pace in proportion to what is held:** all of it within a minute, with 2 to 4 s of slack, counted only while the memory is wanted.
- **`WAITING` frames,** and progress in each of the reader's judges: the fetcher, a pull's silence, the laggard among relays, the follower of entries and `stallTimeout`.

## What was not

These were reasoned about, and not built.

| Option | Why not |
| --- | --- |
| A fixed least rate, such as 32 KB/s | A large node has thousands of holders on one link. They would all fall below it together, and all be closed. In proportion, all holders together need only one share a minute |
| Only a deadline for each frame | A peer that sends a byte a second would keep its room for longer than other publishers' timeout |
| Taking back the unused part of a stalled frame's room | Half-done frames can then fill the share, and none can end |
| Closing no one who moves at all | A trickle holds the room for ever |
| Asking the next replica whenever one says to wait | A fetch cannot be withdrawn, so each frame could cross the link three times |

## Wrong guesses

- I took it that clients already heard of unfinished frames. The wrapper that checks a node's history dropped `onArriving`, so no client's session ever did.
- Counting the bytes that Netty has passed on did not seem enough either. The kernel can take 4 MB, and asks for more only after a third of them, so a reader at 200 KB/s would show nothing for 6 s. Hence `TCP_NOTSENT_LOWAT`.
  Its cost to quick readers was not measured apart.
- With progress counted, readers of relays still got 2.4 copies of each frame in the simulator. When a reader's own link is full, its echoes are late at random, and it left one relay after another.
  While a frame flows it now needs the stricter verdict that subscribers use. It then gets under 1.05 copies, or 1.34 where the relays' links are thin and it moves from a full one to an idle one.

## Two leads

**Paused readers kept 59 MB on a broker after a full trim.** A range that waits for `sendfile` pins its copy, and takes no memory, so nothing ever closed such a reader. A replica now closes one whose range has outlived its copy by 5 to 10 s.
`CrowdedReadersTest` stages it.

**TLS key updates.** Netty 4.2.22 bounds the replies that a peer can have queued by asking for key updates. `TlsHandler` decrypts past that code, but never writes there, and BoringSSL keeps only one reply.
A thousand requests got one, with the next write (`TlsTransportTest`).

## Slow peers beside quick ones

One queue in order was not enough. A frame holds its room for as long as its link needs, so on an idle cluster a crowd behind one thin link held all of it. These are single runs of real nodes with 1 GiB, on a busy machine.

| Case | One queue | With `FrameQueue`'s lanes |
| --- | --- | --- |
| A quick reader, beside 24 readers of 4 MB behind 32 Mbit/s | From 24 MB/s to nothing | Not starved |
| Messages of 200 to 300 kB, beside 40 uploads of 8 MB behind 64 Mbit/s | Waits of 9 to 12 s | 0.6 s at most |
| Kafka's live producers, when 150 others stop in the middle of 900 kB | Nothing for 40 s | Nothing for 7 s |

Half of a share goes in order, so that nobody starves, and the rest to newcomers and to peers whose last frame was quick. Those go newest first, since a crowd that has stopped is always older than who still lives.
The cost is that a slow crowd on links of its own gets only half of the memory. Spilling slow frames to the disk, as nginx does, would end that too, but puts the disk on every loop's path. It was not built.

- At first a lane took a frame only if it stayed within its part. A share of two and a half frames then served one reader at a time, and waits passed 20 s, after which readers ask twice. Lanes now round up.
- Rounding up then let newcomers take the last room, and a quick client of 3 MB waited 28 s. So a newcomer must leave room for another of its size. The brokers' limit on slow uploads had the same fault, and now lets quick connections pass.
  Giving newcomers every other turn there did not serve a new client within 15 s in the simulator, and was dropped untraced.
- Kafka's responses have no fixed size. While memory is short they start at 64 KiB, and double if they leave within a tick.
- Twelve readers of a relay behind one link of 32 Mbit/s got 41% of its bytes as messages. A pull left its server after 200 ms of silence, which is just what TCP needs to resend. With patience in proportion to what a frame has taken, they got over 80%.
- A reply that finds no room fails, and its connection stays. Waiting would hold the very memory that is lacking. Entries are cut into small frames instead.

## What is left

- A broker lets one new connection a second pass the slow uploads with its first large batch, and four at a time. Others still wait behind them.
- A large frame that came in the midst of a crowd that stopped waits for that crowd, at 2 to 4 s for each half of a share.
- A new Kafka consumer's first record of several megabytes, and any HTTP reader's large line, [can wait behind slow readers](bugs/slow-readers-of-large-messages-hold-up-others.md).
- Readers of release 0.3 are not told to wait, so they ask every replica, and reconnect after 20 s.

## The tiers, as of 0.6

| Part of the memory | Is open to | In what order |
| --- | --- | --- |
| The first half | Every frame | Oldest first, so each gets its turn |
| Up to three quarters | Connections whose speed is not known yet | Newest first |
| All of it | Frames that will soon be through, at their connection's last speed | Newest first |

The last two serve the newest first, because those that have waited long may be a crowd that has stopped.

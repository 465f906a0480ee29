# What does a subscribed reader's client spend on a frame?

## The problem

With stripes, each reader gets about 170 frames a second, of 2 to 100 KB. In 0.5 a small frame cost its client 66 µs, and a prototype whose
application read the socket itself took 19 ([the study](cost-of-readers.md)).

A profile of 96 members, on a busy machine, had 59% of its samples in system calls, most of them for sleeping and waking. A frame woke the client's loop,
which woke the application. Timers, echoes, heartbeats and commits woke the loop about 50 more times a second.

## The options

| Option | Verdict |
| --- | --- |
| The application reads only the feed's socket | Not built. Pulls, failover and the choice of a source would need locks or a second copy, and Netty waits and dispatches in one call |
| The application runs its client's whole loop while it waits | Chosen. The same code runs in the same order, with TLS, on another thread |
| One watchdog for all of a process's lent loops | Not built. It would help only a benchmark that has hundreds of clients in a process |

## The lent loop

A turn that hands a small frame to a waiting application ends with the loop's own thread stepping aside. The next poll that has to wait takes the loop, and puts it down when it has messages.
Nothing is handed over by force, so a loan that does not pay costs no wake-up.

| Danger | Rule |
| --- | --- |
| The application stays away | The loop's thread looks every 100 ms, and takes back a loop that has lain idle for 10. So a heartbeat is late by 110 ms at most, once. The shortest session is 500 ms |
| The application's callbacks would run inside its poll | A guest runs no task, and any task ends the loan. No loop is lent while a call is open, or once it has had a publisher |
| A busy reader loses its second thread | A loop is lent only if the application was waiting, and at most 256 KiB are there for it |
| Other readers of the client would wait for this one | Only a client with one subscription lends |
| Polls that never wait would starve | Such a poll recalls the loop |
| Virtual threads would pin their carriers | They never borrow |
| Netty's handler for NIO clears a thread's interrupt | Only loops on epoll are lent. An interrupt is seen at the next frame or tick |

Netty's `ManualIoEventLoop` keeps its first thread for good, so `SocketLoop` replaces it for all loops. The simulator's loops never lend themselves.

Two savings come with the loan. No timer ends the first 10 ms of a guest's wait, so timers run with the frames. And no small frame is copied, since the slab holds only this reader's bytes.

## What it gains

**These figures are from a busy machine**, with a load of 40 to 55 on 32 cores, in turns, on JDK 25. They need repeating on an idle one, and at full size.
The load is `bench/readers --busiest 3 'full readers=60 prime=10 retention=128MiB'`: about 125 frames of 64 KB a second for each reader, who commits five times a second. Both builds have stripes.

| | Two threads | The lent loop |
| --- | --- | --- |
| Clients' CPU seconds for a GB | 2.35, 2.54 | 2.05, 1.71, 2.01 |
| Wake-ups a second for each reader: the loop's thread + the application's | 212 + 125, 211 + 120 | 37 + 162, 37 + 161, 37 + 159 |
| Delivery p99, ms | 19, 28 | 21, 19, 21 |

So wake-ups fall by 41%, and the cost by about a fifth. The aim was a third of 0.5's 3.5, and these runs miss it. With 96 members and small frames, clients cost 10.1 and 10.5 before, and 8.1 twice after. Their wake-ups
fell from 28,000 a second to 17,000, and the delivery p99 was 73 and 122 ms against 110 and 106. An earlier pair, at a load near 80, gave 8.0 before and 8.8 after. The loan, the quiet timers and the saved copy were not measured apart. Frames of 64 KB were not copied before either.
A server whose echoes are all quick is now judged without a comparison. That work was 2.3% of the members' profile.

[A program with no library](alternatives/frame-roofline.c) gives the roofline on the same machine, in µs for each frame:

| Frame | One thread | With a timeout on its wait | And a second thread to wake |
| --- | --- | --- | --- |
| 8 KB | 26 | 27 | 42 |
| 64 KB | 33 | 35 | 49 |

That is 0.55 CPU seconds for a GB of large frames, and 3.4 for small ones. Small frames get much cheaper only by being fewer.

## Wrong guesses

- Checksums are not the cost. All of the JVM's stubs, which are the CRCs and the benchmark's own copy, take 4.4% of the profile. So every pass stays.
- A first profile had 5.5% in `hrtimer_cancel`, which suggested waiting without a timeout. The roofline shows 2 µs for it, and another thread that kept the time would cost more.
- Credit wakes the loop once for 8 MiB, which is too seldom to count.

## What is left

The profile is flat: 42% in system calls, a tenth in the benchmark's checks, 3% each in working out commits and in echoes, and no method of the client above 3% by itself.
Each commit recalls the loop, which with the watch is the 37 wake-ups of its own thread. A client's first publisher and first reader share a loop, so such a reader gains nothing, though the client may have idle loops.

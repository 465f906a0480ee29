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

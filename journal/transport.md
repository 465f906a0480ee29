# How do bytes cross sockets with few copies?

## 40. Moving bytes without copying them

### Problem

Each byte crosses four sockets with f = 2 and one reader, at a target of 4 GB/s. Netty's usual frame decoder gathers a
frame by copying what each read brought, and its usual loop has no "end of the turn" at which to send once.

### What was built

- The loop was Netty's `ManualIoEventLoop`, driven by our own turn. [One that can change threads](cost-of-a-frame.md) has replaced it.
- Small frames are slices of one slab for each loop. A large frame is read straight into its own buffer, with the next
  header, so that the next one can be too.
- A node's connections to itself pass buffers between loops.

### Measured

`TransportBench` at 64668b0: one stream, both ends and a CRC in one process. One run each, five at a time, on 32 cores with a
load average of 46 from other work. So the rates say little, and the table gives CPU time.

```sh
java [@all.options] -cp CLASSES io.weft.protocol.net.netty.TransportBench 100 65536 1000000
```

| JVM | CRC-32C, GB/s | 100 B, µs a frame | 64 KiB, s/GB | 1 MB, s/GB | Both ends idle, bytes |
| --- | --- | --- | --- | --- | --- |
| 17, Weft's options | 43 | 2.3 | 0.99 | 1.08 | 2,928 |
| 17, the same, every read through the slab | 42 | 1.5 | 1.08 | 1.45 | 2,929 |
| 17, no options | 46 | 4.5 | 1.07 | 1.12 | 3,471 |
| 25, Weft's options | 42 | 1.5 | 1.18 | 1.14 | 2,942 |
| 25, no options (NIO, no Unsafe) | 43 | 5.8 | 2.32 | 1.04 | 3,886 |

The first two rows run the same code for 100 B, so their difference there shows the noise. Reading in place saves about a
quarter for 1 MB frames, and nothing that this run can tell for 64 KiB. The losing form is
[alternatives/read-through-slab.patch](alternatives/read-through-slab.patch). Netty's own decoder was not measured.

### A wrong guess

We expected the pool to free and allocate its 4 MiB chunks all the time, which is slow where first touches are slow, and
planned a pool of our own. A profile of five nodes at 800,000 messages/s (async-profiler, 4096489, load average 41) said
otherwise: page faults were 0.4% of their CPU time, the allocator 3% and checksums 0.3%. Waking and putting loops to sleep
was 27%: 19.5% in `epoll_wait` and 7.5% writing to eventfds. At saturation that fell to 9%. So the pool stayed, and the
thing to cut at moderate load is the number of hops between threads. Spinning before sleeping was not tried.

### What is left to remove

A profile of five nodes on tmpfs at 1.1 M/s (async-profiler, 16 shared cores, compilers still at work) put 27% of their CPU in
socket calls: `writev` 9%, receives 9%, `sendfile` 5% and small sends 4%. Sleeping and waking loops took 8%. Copies in the
transport's own Java were under 0.1%. So no copy was left to remove, and we tried the sockets' settings.

`bench/main-job --data /dev/shm --retention 1GiB --warmup 13 --seconds 5` at 8681b02 with each change behind a switch, on a quiet
32-core machine of its own, JDK 25. Two runs each, the second round in reverse order.

| | Thousand/s | Server CPU s/GB | Ack p50 ms |
| --- | --- | --- | --- |
| As it was: up to 2 MiB from a socket in a turn | 2,007, 2,024 | 7.4, 7.2 | 44, 45 |
| **256 KiB in a turn** | 2,150, 2,213 | 7.6, 7.5 | 40, 40 |
| Socket buffers of 256 KiB, to keep their pages in the cache | 1,952, 1,987 | 7.5, 7.4 | 44, 42 |
| CUBIC, where this machine's default is BBR | 2,106, 2,208 | 7.2, 7.2 | 42, 40 |

Shorter turns give 8% more rate for 3% more CPU a byte. We think that is because a broker passes nothing on until its turn ends.
No smaller size was tried. Congestion control stays the operator's choice, since it is about the network and this was loopback.
None of these made a byte cheaper. That needs fewer crossings of sockets, which the transport cannot give.

### Costs

- A retained 100-byte frame can keep a 256 KiB slab.
- A frame with a large tail arrives as a composite buffer within a node, and as a flat one from a socket.

## 44. Checking what the transport assumes about Netty

Netty 4.2.21. `netty-transport` was read from its sources jar. We could not get those of `netty-handler` and the epoll classes,
and read those classes decompiled. The native code of epoll and of BoringSSL was not read.

### Mismatches

| We assumed | Netty | Now |
| --- | --- | --- |
| A peer's close_notify ends a connection | The socket stays open, and the engine takes no more bytes. So all later input piles up in the decoder, also before a `HELLO` | `TlsHandler` closes it, for Kafka's port too |
| `close()` drops a broken connection at once | Under TLS it first encrypts the whole backlog, and tries for 3 s to send it | A failure closes the socket past the handler |
| A paused socket is not read | After the peer has closed, epoll reads to the end whatever `autoRead` says | No memory bound rests on pausing alone: that input is at most one socket buffer. `Connection` says so |
| The handler encrypts what it is given | It first copies writes together into pieces of 16 KiB, and decrypts each record into a buffer of its own | [Both copies are gone](security.md#42-security) |

### Assumptions that hold

| Assumption | Why it holds |
| --- | --- |
| Ending a read early loses no event | 4.2 registers sockets level-triggered |
| A task from another thread always wakes the loop | The handler publishes that it will sleep, and then asks `canBlock` again |
| A cancelled timer never runs, even if it was due | It is checked again when it is taken from the task queue |
| Bytes that wait inside the TLS handler count against writability | Its queue adds them to the channel's pending bytes |
| A file range counts against writability | Only through our own size estimator, which is there for that |
| A region's end does not close the shared file | We replace `deallocate`, which also runs when a write fails |
| A file that is too short fails the write, and does not spin | `sendfile` returning 0 is checked against the file's size |
| An empty read leaves the slab and an unfinished frame intact | Netty releases the buffer once, and we had retained it once |
| A socket can move between loops with TLS on it | Leaving a loop resets its interest, and reading or flushing sets it again |

### Known and left

- `sendfile` returns while the kernel still refers to the file's pages. A file that is trimmed and reused at that moment sends
  other bytes. Their checksums cover segment and offset, so the reader refuses them, and it may read every topic anyway.
- Half-closed sockets are closed. A client that shuts its output down gets no further answer, over HTTP too.
- `close()` does not wait for a full socket to drain. A connection may break at any point, so nothing relies on that.

## Three reasons, as of 0.6

Reading comes before timers, so a loop that was held up sees its peers' heartbeats before it times them out.

One loop accepts sockets, and takes them through TLS, whose work [other threads do](reconnecting-crowd.md), and [the handshake](../docs/protocol.md#the-handshake). Only then does a connection move to the loop that serves it, so handshakes do not delay messages.

The root keeps the users, and each node keeps a copy. A node denies credentials that its copy lacks only after it has asked the root again, so a new token works at once on every node.

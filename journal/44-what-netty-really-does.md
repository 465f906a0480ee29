# Checking what the transport assumes about Netty

Netty 4.2.21. `netty-transport` was read from its sources jar. We could not get those of `netty-handler` and the epoll classes,
and read those classes decompiled. The native code of epoll and of BoringSSL was not read.

## Mismatches

| We assumed | Netty | Now |
| --- | --- | --- |
| A peer's close_notify ends a connection | The socket stays open, and the engine takes no more bytes. So all later input piles up in the decoder, also before a `HELLO` | `TlsHandler` closes it, for Kafka's port too |
| `close()` drops a broken connection at once | Under TLS it first encrypts the whole backlog, and tries for 3 s to send it | A failure closes the socket past the handler |
| A paused socket is not read | After the peer has closed, epoll reads to the end whatever `autoRead` says | No memory bound rests on pausing alone: that input is at most one socket buffer. `Connection` says so |
| The handler encrypts what it is given | It first copies writes together into pieces of 16 KiB, and decrypts each record into a buffer of its own | [Both copies are gone](42-security.md#the-cost-of-tls) |

## Assumptions that hold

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

## Known and left

- `sendfile` returns while the kernel still refers to the file's pages. A file that is trimmed and reused at that moment sends
  other bytes. Their checksums cover segment and offset, so the reader refuses them, and it may read every topic anyway.
- Half-closed sockets are closed. A client that shuts its output down gets no further answer, over HTTP too.
- `close()` does not wait for a full socket to drain. A connection may break at any point, so nothing relies on that.

# How thin can a client for Python or Node.js be?

[HTTP](http-groups-and-publishers.md) gives any language the one order and groups, but left each program eleven rules to follow. Without batching and many requests in flight, a publisher got about 100 messages a second.

## The shape

| Choice | Other options | Why |
| --- | --- | --- |
| HTTP | The binary protocol | That would put hedging, shards and stripes into three languages. None of it was tried |
| asyncio with aiohttp, and `node:http` | Threads; `fetch` | Sixteen requests in flight and a stream are natural in a loop. Node's `fetch` takes a CA only through another package |
| A publisher or reader stays with one node until it fails | Each request to the next node | A paused node would then hold up the window again and again, unless the client probed nodes. It now costs one timeout of 5 s |
| A failed batch stops the publisher | Go on without it | Later batches wait for its sequence. So whatever can be checked, such as a topic's name or half a surrogate pair, is refused in the call |
| `send` queues first, and then waits for room | Wait, then queue | The order is that of the calls, also with many callers |
| An outcome is made only when asked for | A future for each message | One failed batch would give thousands of unhandled rejections |
| A member reads ahead | Read when the program asks | It sees `lost` early, and drops the messages of those slots that it has not handed out |

An `await` that never waits gives the loop no turn in either language, so a tight loop would send nothing. Both clients give way every 2 ms.

A publish's error needs no field that says whether it may be stored: the status says so for one request, and the client knows whether an earlier attempt went unanswered.
A loss did need one, since only its message told "were deleted" from "may have been".

## What the API lacked

- A reader from `start` has accepted losses further on. If its stream broke before the first heartbeat, it had only a position to go on from, and would be told of them. `Weft-Bookmark` gives them at once.
- Binary values came twice, as lossy text and as Base64, and a NUL took six bytes. `terse` sends one field. Its gain was not timed by itself.

## How much may a member have in hand?

Keys move only when a member has got through all that it was sent. No fixed limit suits both a job of 20 µs and one of 50 ms.

| Option | With jobs of 50 ms, a second member gets its first message after | Verdict |
| --- | --- | --- |
| 2,000 messages | 5.4 s | The first loses the keys by timeout, and its commits are refused until it has worked its way to the notice |
| Leave and join again on `revoked` | Not tried | Each join revokes keys from the others, which would leave in turn |
| **The node times the member's commits, and sends a second's work** | 1.2 s | Chosen, as `paced`. It starts at one message, and grows up to eightfold a round trip |

A program that commits in bulk would wait for ever under such a limit, so a client that has run dry asks for more. The first version took a repeated commit as that request, to add no field.
A simulated member that committed each heartbeat, as the manual allows, then had its limit doubled by each. Now a commit says `"more": true`.

## Runs

`bench/clients LANGUAGE --rate 60000 --warmup 10 --seconds 60 --kills` sends single messages of 200 bytes to two topics. Each of three nodes is killed in turn, and a member each time.
The nodes, the publisher and three members shared four cores of a busy machine. In every run each message was stored once, at its place, and first came after its key's earlier ones.

| Client | A member's limit | Published/s | p50, p99 | The group/s | Repeats, of 3.6 million |
| --- | --- | --- | --- | --- | --- |
| Python | 2,000 | 59,192 | 44, 1,449 ms | 56,103 | 5,243 |
| Python | 10,000, paced | 59,148 | 90, 1,069 ms | 57,224 | 1,401 |
| Python | **2,000, paced** | 57,062 | 95, 2,069 ms | 52,179 | 10,151 |
| Node.js | 2,000 | 59,891 | 75, 1,003 ms | 56,670 | 1,609 |
| Node.js | 10,000, paced | 57,525 | 117, 2,503 ms | 50,497 | 34,302 |
| Node.js | **2,000, paced** | 59,190 | 2,509, 4,465 ms | 43,976 | 11,096 |

These are single runs, and the noise is larger than any difference between the limits, so pacing may have a cost that they do not show. The lower limit was kept because it bounds the repeats after a kill.

Without kills or a set rate, for 6 s each and before pacing, with `--size 200 1048000 --values ascii scripts binary`:

| Values | Python: published, group, one reader | Node.js |
| --- | --- | --- |
| 200 bytes, ASCII | 75, 60, 167 thousand/s | 70, 63, 251 |
| 200 bytes, four scripts with quotes and CRLF | 68, 58, 137 | 78, 74, 183 |
| 200 bytes, binary | 84, 80, 183 | 61, 60, 235 |
| 1 MB, ASCII | 111, 112, 244 MB/s | 86, 86, 217 |
| 1 MB, scripts | 51, 52, 119 | 50, 47, 77 |
| 1 MB, binary | 59, 60, 158 | 80, 80, 153 |

What stands in the way is the four cores. Flat out, at 102,000/s from Python, the nodes took 2.5 of them, the publisher and the members 1.3 together, and no client over half of one.
Large values in other scripts run at half of ASCII's rate. That has not been profiled.

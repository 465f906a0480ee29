# What did reading the code and trying awkward input find?

## 81. What a reading of the finished code found

The write path, the store, the root, the read path and the transport were read once, end to end, in a review that was
separate from their writing. The random simulations had found none of the faults below.

| Fault | How it was shown | The choice, and its cost |
| --- | --- | --- |
| A broker that was stopping counted as drained. When a whole machine shut down, writers put two copies on another, and stayed there | `MachinesTest` failed | `Member.departing` tells the two apart. With exactly f+1 machines, a graceful restart of one now stops writes, as its crash always did |
| A writer kept its segment on one machine after a second had joined | `MachinesTest` failed | It moves. Closed segments are not moved |
| A group's member that named no topics committed past those that only its peers could read. The manual only warned of it | `FeedTest` failed | A join carries a digest of its rights, and a mismatch is refused. Rights that are equal but written differently are refused too |
| A request that filled a frame grew by a few bytes on its way to the shard, and sending it stopped the node | `LargeRequestsTest` failed | `FRONT` takes 2 MiB. A reply that outgrows a frame becomes a failure |
| Answers queued without a bound for a client that never read | `TransportTest` failed | It is cut off at 64 MiB. Many connections together are still not bounded |
| A delayed `DeleteName`, say from a paused node, deleted the name again after it was reopened. Its count went back to 0, so a resume would publish everything twice | By reading. `IdentityTest` now replays one | It names the identity that it deletes, as an open does. That takes two round trips |

Two simpler fixes were turned down on paper. Counting the machines of all draining brokers would make it impossible to move
a cluster off a machine. Refusing every member with limited rights and no topics would end reading by prefix in a group.

`ResetGroup`, `DeleteGroup` and `CommitOffsets` could still take effect late, until the second reading.

### A second reading

`LateGroupChangesTest` holds up one request for 20 s, and 5 of its 11 cases failed before group changes named a revision.
Two designs were turned down on paper. Remembering recent calls needs a window, and forgets those that were refused. One
revision for a whole group would have workers that commit different offsets keep refusing each other, so each offset has its
own. The cost is a second round trip, except under a rising fence, and a client's changes to one group now take turns.

Changed tests were judged too. In kafka-clients 4.4.0, `Sender.completeBatch` runs callbacks at once, and
`RecordAccumulator` holds back only retries, so successes do overtake each other. The audit's new rule also let two of them
swap around a loss, and no longer does.

| Assumption | Checked against | Result |
| --- | --- | --- |
| A task from another thread is never slept through | Netty 4.2.21's `ManualIoEventLoop` and `NioIoHandler` | Holds: the handler asks our `canBlock` after it clears its wake-up flag |
| Sending a file range leaves the file open | `DefaultFileRegion` | Holds: only `deallocate` closes it, and ours replaces that |
| A channel can move between loops | `AbstractChannel` | Holds: the promise completes after deregistering, and registering on the loop's own thread is immediate |
| A file may be reused once its range has been sent | `sendfile(2)` | Not so: the socket still refers to its pages. The record's checksum covers its place, so a reader refuses the new bytes. It can report a damaged copy that is not. Left as it is, and not reproduced |
| `force(false)` keeps a file's new length | `fsync(2)`, and an excerpt of an older OpenJDK, which calls `fdatasync` | Holds on Linux. Java's own documentation does not promise it |
| No interrupt closes a shared `FileChannel` | Our code | Nothing in a node interrupts another thread |
| A failed sync is not retried and then trusted | Our code | An append's failure ends its segment, and the root's stops the node. Other paths were not followed |
| A rename is durable before it is relied on | Our code | The root's log, a sealed copy and a freed file each sync the folder |

The epoll transport, which is the usual one, was not checked: its sources jar could not be had. Nor were pooled buffers.

## 86. What a new user's awkward input found

About seventy commands were typed at a fresh clone. Then a billing service was run on Weft's client, and killed three times:
it wrote each of 200,000 bills once. A like service ran on three of Kafka's Python clients.

| Input | What happened | Now |
| --- | --- | --- |
| `weft publish <&-` | It published 862,727 lines of a file that the JVM had opened on the free descriptor | The launcher opens `/dev/null` there |
| `LC_ALL=C weft publish --name имя --resume`, then `--name дом` | Both names became the same replacement characters. The second input was skipped, with exit status 0 | The launcher picks `C.UTF-8`, and a mangled argument is refused |
| `cluster up` with two of three folders wiped | After 96 silent seconds it said to run `admin recover`, and stopped the nodes that this needs | It says what it waits for after 10 s, and leaves them running |
| `--resume` with a shorter input; `--from` for a group with a position; a group with other topics than before | Nothing was said | Each says so on standard error |
| kafka-python 2.3's `list_topics` | It failed on the value that means "no authorized operations were asked for" | They are reported |

Refusing a group's change of topics was turned down, since a service could then not add one without a reset. A group has one
position for all its topics, so one that drops a topic and takes it back has passed over what came between.

CRLF, bytes that are not UTF-8, a line of 3 GB, closed and full outputs, and one wiped or old folder all did the right thing.

### The client's cycles

`publish` and `read` made the API's exceptions, and the API called them. Moving those types would have broken users, and one
flat package would have had sixty classes. So the machines now speak `Failure`, and only the API's package turns that into an
exception. It costs one small object for each `MessageBatch` that is published. A poll's exception now has the caller's stack.

`Patience` replaced three waits for a silent source. Two grew by steps and one by doubling, and all now grow by steps. With the
growth taken out, all six cases of the two tests of slow sources fail.

### Assumptions that the last reading left

| Assumption | Checked against | Result |
| --- | --- | --- |
| MicroRaft submits nothing but its flush task | Every use of its executor in 0.7 | Holds |
| The leader's own entries count only once we say that they are synced | `findQuorumMatchIndex`, `LeaderState` | Holds. A new leader counts its whole log as synced, which it is, since its requests for votes waited for that |
| Only the current term's entries commit by counting | `tryAdvanceCommitIndex` | Holds |
| A failed sync of a repaired copy, a new file or a freed one is not trusted | Each `catch` in `core.segment` | Holds: the file is given up |
| The root's old log may be renamed to the spare without a sync of the folder | `LogFile` | Holds: if the rename is lost, the higher number still wins |
| Kafka's clients do not mind fields that are left at "not asked for" | kafka-python 2.3 | Not so: see above |
| A Kafka client that has closed wants nothing more | kcat | Not so with `acks=0`: see [entry 85](kafka-producers.md#85-three-ways-in-which-the-kafka-listener-gave-a-wrong-answer-or-lost-records) |

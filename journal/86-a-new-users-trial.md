# What a new user's awkward input found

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

## The client's cycles

`publish` and `read` made the API's exceptions, and the API called them. Moving those types would have broken users, and one
flat package would have had sixty classes. So the machines now speak `Failure`, and only the API's package turns that into an
exception. It costs one small object for each `MessageBatch` that is published. A poll's exception now has the caller's stack.

`Patience` replaced three waits for a silent source. Two grew by steps and one by doubling, and all now grow by steps. With the
growth taken out, all six cases of the two tests of slow sources fail.

## Assumptions that the last reading left

| Assumption | Checked against | Result |
| --- | --- | --- |
| MicroRaft submits nothing but its flush task | Every use of its executor in 0.7 | Holds |
| The leader's own entries count only once we say that they are synced | `findQuorumMatchIndex`, `LeaderState` | Holds. A new leader counts its whole log as synced, which it is, since its requests for votes waited for that |
| Only the current term's entries commit by counting | `tryAdvanceCommitIndex` | Holds |
| A failed sync of a repaired copy, a new file or a freed one is not trusted | Each `catch` in `core.segment` | Holds: the file is given up |
| The root's old log may be renamed to the spare without a sync of the folder | `LogFile` | Holds: if the rename is lost, the higher number still wins |
| Kafka's clients do not mind fields that are left at "not asked for" | kafka-python 2.3 | Not so: see above |
| A Kafka client that has closed wants nothing more | kcat | Not so with `acks=0`: see [entry 85](85-kafka-retries-and-hasty-producers.md) |

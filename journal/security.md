# How is access given and ended?

## 42. Security

### Where tokens are checked

Signed tokens need no table, but revoking one needs a list on every node all the same. Asking the root at each connection would
make 40,000 reconnecting publishers the root's load. So the root keeps hashes, and each node keeps a copy. A miss asks the root,
with all that are waiting at once, so a new token works immediately. Revocation is found by polling twice a second. The other two
ways were not built.

A command can reach the root twice, and late. A late `AddUser` would bring a revoked token back, so it carries the count of
revocations that its sender saw. The first admin is taken from the settings only while the table has never changed.

A client's variables are `WEFT_CERT_FILE` and so on. They were first `WEFT_TLS_CERT`, which is also the override of a node's
`tls.cert`: a shell set up for a client would have changed a node's identity.

### A right to look

Prometheus needed `--group '*'` to see lag, and that also resets groups. Showing every group to every user would leak names. A
new field in `Rights` would change the root's snapshot and its log's commands, so an old voter could not follow a new leader
during an upgrade. So `--watch` is stored in the list of groups, behind a character that no group's name can hold. An old node
grants nothing for it. The cost is that mark, which only `Rights` knows. Kafka's group requests still need `--group`.

### The cost of TLS

Nodes and commands use BoringSSL. Five nodes on tmpfs at f7a3e29, `weft cluster up [--secure] --set retention.bytes=1GiB`, then
`weft bench --seconds 6`. One run each, on 32 cores with a load average of 41 to 77 from other work.

| Load | Plain | TLS |
| --- | --- | --- |
| `--rate 400000 --warmup 12` | 13.2 CPU s/GB | 19.6 CPU s/GB, and the reader fell behind retention |
| No rate, `--warmup 12` | 1,846k/s, 4.7 CPU s/GB | 735k/s, 10.9 CPU s/GB |
| No rate, `--warmup 18` | 1,550k/s, 6.3 CPU s/GB | 557k/s, 11.5 CPU s/GB |
| No rate, `--warmup 18`, `lanes=4` | 738k/s, 7.5 CPU s/GB | 845k/s, 10.9 CPU s/GB |

With the default two lanes, TLS kept 36% and 40% of the rate, against an aim of 70%. The pair with four lanes, where the plain
run was starved of CPU, shows how noisy these rates are. TLS adds 3 to 6 CPU
s/GB on the servers. In a profile under TLS, 9% of the time was in BoringSSL's reads and writes, and the broker lanes were the
busiest of our threads, since they decrypt a byte once and encrypt it twice. The JDK's own TLS was not measured.

#### Where it really goes

We had guessed that the cipher was the cost. `TransportBench -Dsecrets=DIR` under async-profiler, on a crowded machine, said
otherwise, so each cost is given as a multiple of the time in AES-GCM (VAES) on the same thread. One run each.

| | Sender: all | Java | Rest of BoringSSL | Receiver: all | Java | Copy to the frame | Rest of BoringSSL |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Netty's handler | 13.3 | 4.2 | 3.7 | 11.0 | 2.9 | 1.6 | 1.3 |
| Each buffer encrypted where it is | 10.6 | 3.0 | 2.6 | 9.6 | 2.1 | 1.1 | 1.3 |
| The same, reading 32 KiB at a time, not 128 | 11.6 | 2.6 | 3.4 | 13.7 | 2.3 | 2.1 | 1.7 |
| And decrypted straight into the frame | 8.3 | 1.2 | 2.3 | 7.9 | 0.8 | 0 | 2.6 |

The kernel is 3 to 5 on each side, and 6 with the small reads. With AES at a tenth, another cipher or provider had little to
win, and none was tried. Records are already of the largest size. The kernel here has no TLS, so `sendfile` stays out of reach.

`bench/main-job --data /dev/shm --retention 1GiB --warmup 15 --seconds 6 [--secure]`, on a quiet 32-core machine of its own, JDK 25,
just before 3ed2def with each change behind a switch. Both runs of each are given.

| | Thousand/s | Of plain | Server CPU s/GB | Client CPU s/GB |
| --- | --- | --- | --- | --- |
| Plain | 1,814, 1,928 | | 7.0, 6.7 | 2.7, 2.6 |
| Netty's handler | 1,178, 1,196 | 63% | 10.7, 10.5 | 3.8, 3.7 |
| Encrypted where it is | 1,305, 1,354 | 71% | 10.0, 9.6 | 3.6, 3.5 |
| **And decrypted into the frame** | 1,364, 1,365 | **73%** | 9.6, 9.5 | 3.4, 3.4 |
| And sent 128 KiB at a time, to stay in the cache ([patch](alternatives/tls-in-pieces.patch)) | 1,366, 1,300 | 71% | 9.6, 9.3 | 3.3, 3.2 |
| That with `lanes=2` | 1,364, 1,407 | 74% | 11.1, 11.5 | 3.5, 3.3 |
| Plain with `lanes=2` | 1,844, 1,887 | | 8.2, 7.6 | 2.7, 2.6 |

At 8681b02 the plain job had become faster, and one run under TLS gave 1,387 against 2,007 and 2,024, which is 69%. `bench/tls`
repeats the comparison.

The first plain run had a busy host, and against the second alone the share is 71%. A second lane had looked like a gain of 42%
on the shared machine, which was noise. The cost of the choice is `TlsHandler`, which calls BoringSSL's engine itself and relies
on its taking parts of records. A client on the JDK's TLS keeps Netty's way of reading.

## 160. Ending a node's access, and declaring a log once

### Keys

Any certificate with `OU=weft-node` had every right for ten years. At 2a076a4, `NodeKeysTest` waited in vain for a removed
node's connection to end. Only the last of these designs was built.

| Design | Why not |
| --- | --- |
| Bind the certificate's name to the node's id | Released certificates have any name, and a replaced key has the same one |
| Admit only the keys of members | A new node must join with a key that nobody knows, and joining gives every right. It would need an enrolment step that the released guide does not have |
| Each node polls the root for a list, as for users | 2,000 queries a second at 1,000 nodes, for a list that changes a few times a year |
| **The root records each node's key, and revoked keys are a fact of the view** | |

A key is named by its public half, so a renewed certificate for the same key is no replacement. Only revoked keys are in the
view, at 16 bytes each. The keys in use stay in the root: in the view, each of 1,000 joins would send all of them to every node.

Two things were missing from the first plan. A node that has not joined has no view, and that is just when a node's key is the
only way in: it can run `recover`, or offer a better log to a cold start. So each node also keeps the list on its disk. And a
removed node is often still among the seeds, where the others call it. So sockets that a node dials are checked as well.

The cost is that keys which left before the upgrade were never recorded. Guessing them from names such as `node-3` could lock
out a running node whose certificate has another node's name, so they take `weft admin revoke`.

### The new log

The Kubernetes example ran `weft init` at every start while a ConfigMap existed. An initialised folder did not count as lost,
so two pods that lost their volumes outvoted the third: `RestartRuleTest.initOnLostDisks` lost committed entries in 10 seeds of 10.

Asking the other pods first is not enough. If all three volumes are gone, nothing that a pod can see differs from a first
start. So the declaration is now an act and not a state: `weft init --running` tells the running voters once, and nothing
stores it. Old manifests and start scripts are covered as far as they can be: a log that was never used counts as lost beside
one that a leader has written to.

That has a price. A voter that dies in the moment between answering the first survey and taking its seat also counts as lost,
so at f = 1 one more lost disk before its return needs the operator.

## Rare cases and limits, as of 0.6

Whoever can move a group could count any topic by its lag. So a user with `--group` sees that group's lag only if it may also read, publish
or watch all the group's topics. It sees a group's topics and Kafka's offsets only that far: the name `__weft_hidden` stands for the rest, and a reset that depends on those is refused.

Raw segments of messages hold every topic, so they need `--read '*'`, and those that hold groups and names need `--admin`. A reader with fewer rights is filtered on a server, and gets neither the index nor any place in a segment.

A key that several nodes share is revoked when the last of them gives it up. After a restore, nodes may take each other's keys. One that first joins with an absent node's key
leaves its own to that node. A key of the backup that no node has taken stays good until every node has joined or been removed.

Keys are recorded only once every node has been upgraded from release 0.1, so those that were removed or replaced before need `weft admin revoke`.

| What | Limit | At the limit |
| --- | --- | --- |
| The handshake | 10 s, and 1 KiB of `HELLO` | Closed |
| An HTTP connection, until it is admitted to [the API](../docs/http.md#limits) | One request, 12 KiB of headers, and 10 s each to ask, to wait and to read | Closed |
| What clients have not read | 64 MiB for each connection, and together their shares of the node's memory | Readers take turns, and a client that reads nothing or trickles is closed. So is one whose other answers do not fit |
| Requests with large answers, on each node | One list of topics, of groups and of users, and 8 descriptions of groups, at a time. 1,024 of each kind wait | Refused for now |

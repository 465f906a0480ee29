# How is a node built and started?

## 41. The process and its launcher

### A rebuild must not touch running nodes

A JVM reads its jars lazily, so Maven writing over them can crash a node minutes later. `bin/weft` builds a copy of the source
and keeps the jars in a folder named by the source's checksum. It removes old folders that no process names. A checksum, unlike
file times, also survives a change of branch. The cost is a full build for each change, 5 s on 32 cores, and a copy of the jars.

### The folder's owner is in a file's name

A marker with content needs a checksum, and then a rule for a damaged one: refusing to start needs an operator, and rewriting
it accepts a foreign folder. The name of an empty file cannot be torn.

### Creating a cluster takes two steps

`weft init --nodes` writes settings, and `weft init --config` starts one voter's log. A flag on `weft node` would be shorter.
It would also end up in a service file, and make a voter that lost its disk claim a new log.

### JVM options

G1 with a 10 ms goal, four collector threads and a heap that starts at 128 MiB. Payloads are off the heap, and many nodes
must fit on one machine. A node took 170 to 190 MB after a restart, and 330 to 490 MB at about 1 GB/s. Other collectors were
not measured. `weft cluster up --nodes 150` on tmpfs was ready in 39 s, with a median of 157 MB a node (f7a3e29, one run).

A class-data archive cut the CPU time of `weft status` from 1.4 s to 1.0 s (f7a3e29, three runs each, on a busy machine,
`-XX:SharedArchiveFile`). It was left out: on JDK 17 it needs a training run for each build and each JDK.

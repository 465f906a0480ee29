# What should the loss of one of a broker's disks cost?

## The problem

A node had one disk. A machine with several needed RAID, or a node for each. Three classes shared the judging of that disk.

## The options

These were weighed, not measured.

| Option | Against it |
| --- | --- |
| The catalog knows disks, and places copies on them | A new stored format, and every placement rule gains a level |
| One log striped over the disks | One loss costs every copy |
| **A store for each disk, hidden behind one interface** | The root cannot balance disks, and a broker must say what it has lost |

A broker already reports missing copies in the inventory that each incarnation takes. So a disk that fails or returns only ends the incarnation, and needs no protocol.
That closes the open segments on the other disks too, which costs a move and no copying.

A failed disk is not hidden: it may hold the last copy, and may still read. Its copies only stop counting. It returns by itself, since a fault of all machines, such as
a lack of file handles, would otherwise need a restart of each.

## What failed

The first version left a disk that hangs as a fault of the whole broker, since its disks share the loops that seal and repair. Loops for each disk would not do: the keeper takes one step at a time.
So with several disks every blocking call runs on another thread, and fails after 20 s. That costs a hand-off for each such call and a copy of what it reads or writes. Commits do not pass there.

Tests found two more faults. A disk that filled under an open segment had the broker say that it was full, and publishes were refused though its other disk had room. It now only ends that segment.
And an empty disk that could not take the cluster's mark kept the broker from starting. It is now left out.

## On real file systems

Five nodes with f = 1 and 8,000 messages a second, on a busy machine. One node's second disk, XFS on a loop device, was frozen for 4 s and later shut down. Status named it,
no segment stayed short of copies, the slowest acknowledgement took 110 ms, and all 256,064 messages were read back. The node also started with that disk dead.

With three nodes and 5,000 a second, a disk was frozen for 31 s. It counted as failed after about 25 s, and as working just after the thaw. Nothing was lost. The ack p99 of that run was 210 ms, which was not traced.

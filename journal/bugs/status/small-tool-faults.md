# Five small faults of the operator's commands

**Found by** an independent test of the operator's tools.

**How it showed.** A second `cluster up --set root.dir=R` gave all nodes one folder. `--set data.dir` was ignored. After `admin remove`,
`cluster up` of a secure cluster waited 98 s and failed. `admin revoke` ignored `--history-id`. `restore` failed on a read-only backup.

**Cause.** Creating and changing a local cluster derived a node's settings in two ways. A node whose key was revoked was turned away
for ever, and `up` waited for it. `revoke` made a connection of its own. The backup's manifest was opened for writing.

**Fix.** `Layout.shifted` gives each node its own part of both folders, for both uses. A change to a folder that is not there is
refused, as are `node.id` and `machine`. `SeedCheck` stops a node that all its seeds refuse as revoked, and `up` goes on without it.
`revoke` connects as every command does, and a backup is opened only for reading.

**Test.** `CommandFaultsTest.eachLocalNodeKeepsItsOwnPartOfTheFoldersThatWereSet` and
`aSecureLocalClusterComesUpWithoutTheNodeThatWasRemoved`. The finder's script shows all five.

**Cost.** Such an `up` takes 5 s longer, since the removed node is started and stops again.

# Ending a node's access, and declaring a log once

## Keys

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

## The new log

The Kubernetes example ran `weft init` at every start while a ConfigMap existed. An initialised folder did not count as lost,
so two pods that lost their volumes outvoted the third: `RestartRuleTest.initOnLostDisks` lost committed entries in 10 seeds of 10.

Asking the other pods first is not enough. If all three volumes are gone, nothing that a pod can see differs from a first
start. So the declaration is now an act and not a state: `weft init --running` tells the running voters once, and nothing
stores it. Old manifests and start scripts are covered as far as they can be: a log that was never used counts as lost beside
one that a leader has written to.

That has a price. A voter that dies in the moment between answering the first survey and taking its seat also counts as lost,
so at f = 1 one more lost disk before its return needs the operator.

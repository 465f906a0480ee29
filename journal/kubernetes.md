# How does each pod get only its own key?

The Kubernetes file had three fixed nodes, no Kafka port and no spread over zones, and every pod mounted every key. One broken pod thus cost all keys.
The pods of a StatefulSet share one template, which cannot name a secret for each.

| Option | Why not, or why |
| --- | --- |
| A StatefulSet and a secret for each node, from a chart | It keeps other keys off the machine too. But a new image would restart all nodes at once, and it needs Helm |
| An init container that copies one key | That container has all keys, and is in the pod |
| A certificate driver, such as cert-manager's | The best isolation, and another system to install |
| **`subPathExpr` with the pod's index** | One plain file. The machine still has the whole secret |

Spreading pods does not spread copies: a node must know its zone. Reading the machine's label takes a cluster-wide right and a token in the pod. Kubernetes 1.35 copies
that label to the pod, so the file uses that, and older versions set `rack` by hand.

`weft-testing/system/kubernetes.py` checks the file on the API server, scheduler and controllers of 1.34.3, with that feature's gate on. No container runtime was at hand, so the script
resolves the mounts itself, and no kubelet has. Version 1.35 was not run.

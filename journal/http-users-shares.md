# Equal shares for a node's HTTP users

**The problem.** All of a node's POSTs go through one client, so [a user's share of a full cluster grew with its connections](bugs/rights-one-http-user-crowds-out-others.md).

| Option | Why not, or why |
| --- | --- |
| A connection to each broker for each user | The brokers would share exactly, but a node's connections would grow with its users |
| A publisher for each user | Each request with a key has a publisher of its own, and conditions have none |
| One window for the node, and a fair queue before it | One user's stuck requests would hold up everybody's |
| **An equal window for each user** | Chosen. It covers every kind of POST, and changes nothing for a user who is alone |

Only the last was built. In `UserSharesTest`, 20 connections got 0.17 of what 120 did without it, and get between 0.8 and 1.25 with it.

# An identity without a name is a lease

**The problem.** A shard issued an identity for each copy of an open. Under a crowd, 40,000 opens took 89,932 places. It also expired identities by today's setting, while their clients went by the one that they had been told.

| Option | Why not, or why |
| --- | --- |
| Repeat opens later, or less often | Any delay is too short under some load, and a long one slows failover |
| The owner remembers nonces in memory | A failover is when most opens are repeated, and the next owner would not know them |
| Derive the identity from the nonce | An identity must never be issued twice, and a late copy would bring a closed one back |
| **The bucket stores the nonce and the expiry** | Chosen. It is one more record in the slice, and a part of the checkpoint, from format 5 on |

Only the last was built. A repeat must match the user as well as the nonce, since two publishers with one identity would lose messages. For the same reason a loop's random numbers are now seeded by the system, not by the clocks.
A renewal's nonce is its old identity. Leases are arrays by slot, and an open scans its bucket's nonces: about a hundred, with 100,000 publishers.

A copy that arrives after its publisher has closed still takes a place, until it expires.

## The identity's layout

An identity has a serial of 37 bits, a row of 16 and a bucket of 10. Serials start at a random number in each cluster, and higher after each recovery, so an identity from another history means nothing.

An open says which identity it expects to replace. A [late copy](../docs/internals/late-copies.md) of an old open therefore cannot fence the present publisher. New messages under an expired temporary name pass the filter, because the shard keeps a name until its stamp is old.

# Host names with several addresses, and timeouts that break a node

## Names

At 2a076a4 only a name's first address was dialed, and the JDK kept it for 30 s. All three cases of `HostNamesTest` failed.

| Option | Why not |
| --- | --- |
| Take the next address at each dial, and rely on retries | `weft status` and pings try once |
| Move the waiting frames to a new socket when one fails | A connection is bound to its socket from the start, TLS included, and that is the path of every batch |
| Netty's DNS resolver | Passes over the system's own lookup, such as `nsswitch.conf` |
| **Race empty connections, then dial the winner** | |

This costs one more TCP handshake for each connection, and only for a name with several addresses. Racing alone always picks the
same host if it accepts connections and then hangs, so each dial also starts one address further on. The cache's time is a property
of the whole JVM. Weft's own processes set it to 1 s, and the client library leaves an application's alone.

## Timeouts

`failure.timeout=unlimited` and `root.election.timeout=unlimited` were accepted, and the node then never worked. To find the rest
of the kind, `ExtremeDurationsTest` takes every duration setting at the least and the most that it accepts, starts a cluster and
restarts a node. Before the change it did not end within 100 s, and its log showed the lead being handed round and round.

Four settings got bounds. The search for a leader was paced by `failure.timeout` too, and is now capped at 1 s, which lets that
setting go up to an hour. For the election timeout 1 minute was tried first, but a restarted voter then took over a minute to vote
again, so the bound is 30 s. A new duration setting is covered by the test without being named in it.

# A group's reset or deletion was reported as refused, and had taken effect

**Found by** an independent test that checked a record of clients' requests.

**How it showed.** The answer to a reset was lost, a member joined, and the second attempt was refused with "has members". The caller got that refusal, though
the group had moved. A deletion, and a commit of offsets that a higher fence followed, did the same.

**Cause.** The client and the forwarding node both passed on the last attempt's answer as if it had been the only one. A reset also checked the log's bounds again
in every round.

**Fix.** The client's `Change` knows whether a copy that could take effect went unanswered. If so, a later refusal becomes `UNREACHABLE`, with a message that says
that the change may have been made. A node no longer repeats such a copy by itself, and a reset checks the bounds once. A call's first request can never take effect, so a
change that is refused from the start is told so plainly, whatever fails meanwhile.

A commit that raises the fence was also exempt from revisions. It no longer is where the group is missing or may have been forgotten, since a late copy would bring it back.

**Test.** `LostAnswersTest`, with the answer lost before and after the forwarding node, and the cases of `LateCopiesTest` about a forgotten group.

**Cost.** Reasoned, not measured: a commit that raises the fence takes two round trips, as other commits do. After a shard fails, a change waits for the client's next
attempt, up to 200 ms. It needs a new client.

**Tried and failed.** At first a commit's first request could still take effect. Then a replaced process that met a failover was told "may have taken effect" in place of
`FENCED`, which two tests of `GroupTest` caught.

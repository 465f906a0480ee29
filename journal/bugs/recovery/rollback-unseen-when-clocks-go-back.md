# A rollback goes unseen if the voters' clocks go back with their disks

**Found by** an independent test of the fixes.

**How it showed.** All voters went back to a snapshot, with clocks 10 minutes behind. A node that ran throughout reported nothing, and 200 positions were acknowledged again.
In the mirror image the old disks ran with clocks ahead, and the latest ones then found no leader while a relay of that time ran.

**Cause.** Leader terms follow the time of day, and nodes keep the highest that they have heard of. So nobody heard of the new leader.
Worse, the root's time stands still while its leader's clock is behind, so both timelines could take the very same terms.

**Fix.** A leader passes a term that its log has forgotten, and the checks for a rollback then work as with right clocks. That takes four parts.

| Part | Why it is right |
| --- | --- |
| `PassLeaderTerm` begins a term above the forgotten one | It declares no rollback, and does only what an election with a later clock does. Within f a higher term is a later leader's, so the sender is deposed and commits nothing |
| The leader passes a term only if a node shows a view of it, of this history or an ended one, or if most of its voters now follow this leader | Otherwise the term may be of a root that a recovery has put in this one's place, whose nodes would be drawn away. The first case needs a node that ran through the rollback, and the second needs the same voters |
| While the leader's clock is behind, a term's step is drawn, from 1,000 | Two timelines then share a term only by that chance |
| A node that only hears of a leader term which lacks its view reports that term too, and goes on if it hears of a later one first | The term that it heard of may be the forgotten one. A root that never had it refuses the report. A node that goes on is where it would be had it missed that term, and `ViewServer` still compares its view |

For a node to show its view, it must meet the lower leader. So a leader names itself when it compares leaders, and a node sends no news to a child that is in a later term, which then asks the voters.

A first design passed a term only if that leader's own node followed. It failed while that node was down.

[One case](forgotten-leader-of-replaced-voters.md) in which nodes waited for the wrong leader was fixed later.

**Test.** `RollbackWithClocksTest`, which has a case that fails without each part.

**Cost.** A deposed leader's node names itself until it steps down. With clocks that differ, a leader term can be up to a second ahead of them.
A node that ran through a recovery stops a little later if the leader changes while it reports.

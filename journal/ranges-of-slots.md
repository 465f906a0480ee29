# Which slots does a member get?

## The problem

[Servers share a frame](stripes.md) among members whose slots are equal, and serve neighbouring slots from one head. The old rule took a newcomer's slots from the top of every share, and dealt a leaver's out in order.
Restarts shuffled them: after 48, a group of 16 had 212 ranges among its 256 slots, and no share that it had begun with.

## The options

| Option | Verdict |
| --- | --- |
| One range for each member, cut evenly | The fewest ranges, and always equal. But keys then move between members that stay, from the fourth member on, and the manual promises that they do not |
| Halve the largest share | One range each, and only the newcomer's slots move. But three members get 128, 64 and 64 |
| Move little at once, and tidy into single ranges when the group has been still | Every slow restart then moves other members' keys twice, and they load their state again |
| **Move exactly as few as before, choose the pieces that add fewest ranges, and let a join undo the last leave** | Chosen |

Only the last was built. It cannot reach one range for each member: a newcomer must take from every share, and one cut serves two neighbours at best. So *n* members have about *n*²/4 ranges, until shares get small.

## The figures

Ranges in the whole group, from the rules alone. `RangesTest` pins the first two columns. For the others, a random member left and another joined, three times for each member.

| Members | Grown by joins, old | New | After restarts, old | New | Shares still as at first, old | New |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 4 | 3 | 4 | 3 | 3 | 3 |
| 4 | 7 | 5 | 13 | 5 | 1 | 4 |
| 8 | 27 | 19 | 71 | 19 | 1 | 8 |
| 16 | 91 | 66 | 212 | 66 | 0 | 16 |
| 32 | 168 | 130 | 241 | 130 | 0 | 32 |
| 64 | 218 | 150 | 252 | 150 | 25 | 64 |
| 128 | 237 | 176 | 246 | 176 | 103 | 128 |

A group has the usual shares of its size whenever it is as large as it has ever been, and after its youngest members have left. One that has shrunk otherwise keeps shares of its own. That includes a rollout that starts each new member before it stops the old.
A group that ran before the upgrade keeps its old pieces until it has been empty.

**A wrong guess.** At first any leave went to the usual table of the smaller size, if that moved no other slots. The next join then split that table in the usual way, and so could take a neighbour's own slots and leave it the leaver's. The rolling restart below found that.

## A rolling restart

`RollingRestartTest` restarts all 256 members of a simulated group under load, without waiting for a slot to come back. No message came twice. The longest wait of a message whose own member was not restarting was 280 ms.

One run on three real nodes did the same in 30 s, at 500 messages a second, with all processes on four cores of a busy machine. All 18,785 messages came once. Other keys waited 8 ms at the median, 39 ms at p99 and 101 ms at most, against 8, 29 and 64 ms before the restarts.
A restarting member's own keys waited up to 519 ms. An earlier attempt was cut off after 90 s with no result, and the cause was not found.

## Replays and heartbeats

Every replay of a shard computes the members' shares, so the rule never changes. A group follows the rule of earlier formats until a join in format 6 records `UseRanges`.

Heartbeats are not recorded, or idle groups would fill the disks. But a deposed shard must not go on confirming members. So it answers a heartbeat only after the root has confirmed its generation, through a [read barrier](../docs/internals/consensus.md#reads).

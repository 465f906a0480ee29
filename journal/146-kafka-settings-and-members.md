# Kafka's topic settings, and groups that looked empty

## Settings

`max.message.bytes=1000` stored 500,000 bytes, and `min.insync.replicas=5` passed at f = 1, because a pattern of "harmless" keys
let them through. The same pattern passed `compression.type=zstd`, `unclean.leader.election.enable=true` and `segment.colour`.
Each key now has a rule. The limit on size is kept in the note beside the number of partitions, which 2a076a4 ignores.

The replication factor was the hard one. Refusing more than f+1 is the literal reading, and would refuse the usual 3 on the usual
three nodes. But Kafka's promise for an acknowledged record is `min.insync.replicas`, and it takes 2f+1 replicas to keep that
promise and carry on through f failures. So up to 2f+1 is accepted.

Listing or describing topics stored the default number of partitions. Now they only show it. A client that saw the default and
then meets another number is where it would be after Kafka had added partitions.

## Members and lag

The roster was opaque to the client, and is left out when it is large. Parsing it there would have tied the client to Kafka's
assignment format. So the coordinator stores a short list of owners beside it, tagged with the generation, which makes a list
that an older listener failed to update invalid.

Once members were shown, a second fault appeared: members that die with their coordinator stayed until the hourly sweep, since a
group was loaded only on request. `Takeovers` now loads such groups when the listeners change.

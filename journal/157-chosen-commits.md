# Committing a chosen position while keys move

## The problem

A consumer that hands messages to other threads can commit only what those have finished. Kafka's has an offset for each
partition. Weft's reader has one position for all its slots, and goes back when it gains slots that were left further behind.
So "position 200" is ambiguous. A member reads its own slots to 300, gains others at 0, and has been handed those up to 300
when its worker finishes message 199 of the first round. Storing 200 for all slots would skip the new slots' messages at the next crash.

## Options

| Option | Verdict |
| --- | --- |
| Store the position for every slot, and tell users to drain their work in the listener | Skips messages by default. Built as a check: see below |
| A position for each slot, as in Kafka | Exact, but a slot with no message never moves, so it holds the group's position back until retention passes it. Users would track 256 numbers |
| An opaque mark, taken after a poll | Exact, but cannot point into a poll's messages, which is the commonest use |
| A plain position, counted for the earliest pass over it that is not yet committed | Chosen |

`Passes` keeps the rounds that a commit can still mean. Taking the earliest can only store too little, and the next commit
beyond that round makes up for it. The one rule for users is to commit in the order in which messages were returned.

With the check of passes taken out of `Share.finishUpTo`, which is the first option,
`RebalanceTest.row18LaggingCommitsSkipNothingWhileMembersComePauseAndDie` skips messages on all four of its seeds.

## The listener

It follows Kafka's cooperative listener: called inside a poll, only with the slots that move, `onLost` falling back to
`onRevoked`, and `onRevoked` at close. Nothing changed on the wire. A member already released slots only at the start of a poll and
behind its earlier commits, so the call just goes before the release. One case needed more: a slow member can learn at once that
some slots are lost and others revoked. Its commit in `onRevoked` would be fenced for the lost ones, so those are left out of it.

# Deletions that the root settles

## The problem

A client decided that a topic was empty, and the root dropped its files at once. An indexer brought the topic back if it saw a later message, but only if nothing had
touched the record. Independent tests lost messages in three ways: [a wrong count](bugs/topics-delete-empty-erases-archived-messages.md), [a stale check](bugs/topics-paused-delete-erases-new-messages.md),
and [a second message](bugs/topics-delete-races-with-publish.md) that created the topic anew before the first had brought it back.

## The choice

A deletion only marks the record. The leader then drains the brokers, asks the index, and settles it with a second command. [The manual](../docs/internals/topics.md#deletion) has the steps.
It covers clients of 0.4 too, since their requests are the same. They can still be told of a deletion that the root then undoes.

The proof is where each partition's last message lies, which the index knows without reading a file, and overstates after a forced trim. So it errs towards keeping.

## Options that lost

Only the first was built.

- **Have the deleter retry until the deletion is settled.** In its pause a message could create the name anew and be acknowledged, so that it seemed to have raced with the call and lost. The leader now holds the question.
- **Refuse a deletion whose check is stale.** In a busy log every check is stale, and the root cannot tell which topics the newer messages have.
- **Delay the name's next use by a fixed time.** It narrows the race, and a paused broker opens it again.
- **Check first, and delete afterwards.** A batch on its way would be hidden by a deletion with messages, where the manual promises that it brings the topic back.
- **Let any message undo an unsettled deletion.** That is done for topics deleted as empty, whose deleter waits for the outcome. A deletion with messages is answered at once, and a message after the answer must create a topic with no settings.
- **Also wait for batches that shards hold.** The batch before one may be held back for this very deletion, and both would wait until the publisher gave up.

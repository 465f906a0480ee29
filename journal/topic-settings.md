# One meaning for a topic's settings

## The problem

Independent tests found five ways to lose a topic's messages by a change that asked for no deletion, such as
[setting `compact=true` again](bugs/archive-setting-compact-again-erases-topic.md) and [raising a size to unlimited](bugs/topics-unlimited-bytes-deletes-messages.md).
Weft applies a retention to any topic that has one. Kafka applies it only if the policy has `delete`. The listener and the root each worked out part of the translation.

## The choice

A change may keep less only if it shortens or removes a retention, or names another policy. `SettingRules` keeps that true in the root's command, which has the
present settings. The listener only passes on what was asked, and says that it was asked by Kafka's rules. `TopicSettings.policy` is the one place that knows the policy.
`CleanupPolicyTest` tries every pair of nine harmless changes on nine kinds of topic.

## Options that lost

None of these was built.

- **Refresh the listener's table before a change.** It narrows the race between two admins, and does not end it.
- **Store a policy for every topic.** Weft's `retention.time` on a compacted topic would have to rewrite it, and could not tell a policy that a Kafka admin chose from one that was filled in. So a policy is stored only once Kafka's admin has named it or relied on it.
- **Count any `retention.bytes` as keeping.** Old logs are replayed, and would give another archive. Hence the stored flag, which only format 5 sets.
- **Keep old topics that have only `retention.bytes=-1`.** Kafka's tools often set that. An upgrade would have begun to archive them without bound, unasked.
- **Refuse all changes of settings during an upgrade.** An operator may need to lower a retention then. The leader works a change out by both rules, and refuses it only if they differ.

# What should a reader get when a key's last message may be lost?

## The problem

A reader that begins at the start accepts whatever is gone. For a compacted topic that is right only if it never gets an older message of a lost one's key ([one history](one-history.md)). Two losses break that, and leave no trace of the keys:

- A [forced trim](bugs/record-forced-trim-brings-back-deleted-keys.md) takes messages that the archive could not copy.
- A floor hid messages before `compact` was set, or before format 6, and [the log has trimmed them](bugs/replaced-value-from-before-upgrade-stays.md).

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Hide all that lies before the loss | It deletes every live key, untold |
| A forced trim waits for compacted topics | It is the last resort for full disks, and a promoted standby has no choice |
| Refuse `compact=true` | Under `retention.bytes` floors are always uneven, so it would be refused for ever. Kafka takes that change, and its consumers are not affected |
| Keep hashes of dropped keys | It costs every topic, in case it is compacted later, and does nothing for a forced trim |
| Tell readers, until they accept it | Chosen |

## The rule

`KeptTopic.staleTo` is the position below which a value may have a lost successor. A cleaning sets it only if the files' counts show that they have dropped a hidden message. It lapses once compaction or a floor has removed all that lies below, so writing the keys again mends the topic.

Acceptance is one more mark among a reader's `PassedFloors`, so bookmarks and groups keep it with no new format. The server lists it with all that is gone. The client leaves it out when a reader or a group only asks for the start or a time.
So every way of accepting a loss that exists accepts this one: `seek(e.start())`, `kept:POSITION`, `accept_loss` and `on_loss`.

A first version told readers whenever the log had trimmed a hidden range. `SplitKeysAfterUpgradeTest` showed that to be false where the files still have the hidden messages.

## The cost

- The notice is never certain, and is false for a topic whose producers keep each key in one partition. Such a topic meets it only if `compact` is set late, or in an upgrade from 0.5, or if a recovery has it cleaned again under uneven floors.
- One more number in the root for each kept topic, from format 7 on.

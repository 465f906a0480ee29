# Where does an abort leave a reader?

Three bugs of 0.6 had one cause: the reader had no copy of its last commit, and several calls each decided whether to go back.

**The rule.** `AssignedSlots` keeps each slot's last commit. A transaction only notes its outcome, once, and before its caller hears of it. `ReaderTransactions.settle` acts on that, at the start of every call that moves the reader or tells its place.
The reader belongs to one thread, so an abort on another cannot move it sooner.

| Case | Choice | Why not otherwise |
| --- | --- | --- |
| `begin` fails | The reader stays | Calling it an abort would hide the cause, such as a fencing |
| `abortAsync()` | It goes back at the call | At the answer, it would take back polls made since, untold |
| `publish` throws that it is aborted | It goes back, and polls throw until the transaction is closed | If polls went on, closing would have to take them back for a program that publishes on other threads, and leave them for one that does not. One skips messages, the other doubles them |
| A loss is told, then an abort, then `seek(e.start())` | It goes back, and remembers the loss. The seek moves only the slots that had nothing to take back | 0.6 put off going back, so `position()` was wrong meanwhile. Ignoring the seek would meet the loss for ever |
| A commit with no poll since the abort | Allowed | A program may seek past a bad message, and publish a report of it |

A plain commit counts as the last commit once it is asked for, since the program has then said that its work is done.

`ReaderModelTest` makes 150 calls for each of 12 seeds, with one member. `-Dweft.reader.seeds=60` passed too.

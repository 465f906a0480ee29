# A good message beside a poison one could reach a count of 3 before its job had run

**How it showed.** `RecipesTest.aPoolRetriesJobsAndSetsAsideThoseThatKeepFailingOrCrashing` failed about once in a hundred times on one core. Two workers share the keys, and one job crashes its worker.
The first good message after the poison was set aside with "3 workers ended before they had done it".

**Cause.** Two counts were right, since it came in the polls that crashed. Its own window is then asked for just when the crashed worker's successor joins. If the new assignment came before the poll returned,
that window stayed counted: the polls of a failed run show a count of 1, and next of 3.

**Fix.** It is the fix for [all windows that are not handed over](unreturned-messages-are-counted.md).

| The recipe on three real nodes, with starved cores | Rounds | Failed |
| --- | --- | --- |
| Before that fix | 212 | 3 |
| With it | 1,081 | 0, with over 200 windows taken back |

**A wrong guess.** Two failures were at first put down to code that had the fix. Their logs do not say which code ran, and neither those rounds nor 40 seeds of the model have shown another.

## Over HTTP, others' joins raised the count

Reading that fix again found a second way. A stream whose client still worked on a round polled its reader to take on each new assignment, and threw the message back.
That is a handler that fails, so it counted. Four standbys that came and went gave a count of 4 to a message that had never been sent.

**Fix.** Such a stream takes on the assignment without a poll.

**Tests.** `DeliveryCountsModelTest` compares each count with the polls that returned the message. All its 12 seeds fail before the first fix. `GroupStreamTest.nothingIsCountedWhileItsClientWorksAndOthersComeAndGo` fails before the second.

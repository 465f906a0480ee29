# A good message beside a poison one can reach a count of 3 before its job has run

**Open,** and not shown to be beyond a fix. The message is not skipped: the recipe writes it to the dead letters.

**How it shows.** `RecipesTest.aPoolRetriesJobsAndSetsAsideThoseThatKeepFailingOrCrashing` failed once. Two workers share the keys, and one job crashes its worker.
Repeated on one core, it failed about once in a hundred times. The first good message after the poison was set aside with "3 workers ended before they had done it".

**Cause.** Not traced. Two counts are right, since it came in the polls that crashed. It should then get a poll of its own. The third count is probably of a window that was not handed over while its slots moved.
[Taking back all such windows](unreturned-messages-are-counted.md) did not end it.

**Test.** That one, which is unchanged and so fails now and then. It needs a seeded case.

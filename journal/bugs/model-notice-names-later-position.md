# A group far behind a compacted topic's floor is told of a later position than it has lost from

**Open,** and it has no test in the project yet.

**How it showed.** `weft-testing/simulate --product 7151` on 0fde80d2. A group at 633 resumes while `retention.time` has raised the floor to 804 and beyond. It gets two notices, both at 804, so none covers its key's tombstone at 803.
Seed 7130 is the other failure among 7000 to 7199: a member that begins 1 ms after a partition's floor has reached readers still gets a tombstone from below it.

**Cause.** Not traced. It is not known whether 0.5 has either.

# A broker's refusal after a rollback of the voters wore off, and positions were given out again

**Found by** an independent test of backups.

**How it showed.** Three voters were put back to a snapshot. Two brokers refused to start a few times, while the log went on in
the same history, and then started.

**Cause.** The only evidence was a segment id that the root had not reached. The root was never told, and soon gave those ids out
again. A stale file could then pass for a new segment, or be deleted as gone.

**Fix.** Each leader term skips a random run of ids, and the view lists the runs. A forgotten copy then stays recognisable, and
its id is not reused. A broker that has one, and a node that ran through the rollback, report it before they stop. The root orders
nothing more in that history. Positions that were reused before any witness reached the root cannot be taken back: accepting the
loss begins a new history, which tells their clients.

**Test.** `RollbackTest`.

**Cost.** One command and a fact of up to 4 KiB for each election. Segment ids are large. A node that has seen lost changes waits
up to 10 s for the root before it stops. Reasoned, not measured.

**Tried and failed.** A fixed skip for each new history did not pass the ids of a rival recovery, and brokers reported a rollback
that the operator had just accepted. A history's ids now follow the time of day. A wrong clock costs one more acceptance.

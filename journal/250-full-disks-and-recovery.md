# Two things that went wrong on full disks

## A recovery could give up what a journal held

After a power cut, a replay may need new blocks. On a full disk it fails, the copies count as missing, and status advised
`weft admin recover`. That measures the copies' files alone. `LossRecoveryTest.whatIsStillInAJournalIsNotGivenUp` failed on that advice.

| Option | Verdict |
| --- | --- |
| Serve the records from the journal | A second read path for a state that ends when 16 MiB are freed. Not built |
| A fact in the root's view | The root would have to hear of each start and each replay. Not built |
| Ask the brokers | Chosen. A recovery asks every running broker about each lost segment anyway, and such a broker now refuses. Status asks before it advises a recovery |

A plan that was made while the broker was down would still have passed, since the catalog does not list it as a holder. So a plan
is void once any broker has started since. To give up a journal that can never be replayed, stop its broker.

## Voters took what a trim freed

`FullDisksTest.row24AnotherProgramTakesTheLastBytesEarly` fills the disks after 5 s of load, and a trim did not end the shortage.
It freed 300 to 700 KiB on each node, for a reserve of 256 KiB. But each voter had used some of its headroom meanwhile, and at once
grew its log and its spare by up to 256 KiB each. That left 27 to 198 kB.

Now a voter grows beyond 3 MiB of headroom only with sixteen times the growth free. Comparing with `disk.reserved.bytes` would tie the
root to a broker's setting, though they may be on different disks. The price: a voter can meet a full disk with 3 MiB, not 4.
Shards hold everything back after 1 MiB.

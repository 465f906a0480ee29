# 293. A lost wake-up, and a starved repair

The audit of 61151253 failed four of its eight runs as stuck. Nothing was lost. Both causes were unreleased.

**Readers behind a relay stood still on an idle log, with no error.** To save wake-ups, an assembler let a small window's release wait for its next cut, unless memory was half spent.
But spare memory is refused when the *next* window would pass the half. A range that had all its entries then never cut again, and it did not count as stalled either. We first suspected the share for
reads from the disk and the index's cache, since the readers stopped at the same position and a restart cured it. A heap dump of the relay showed 18 assemblers, each with a window that had not started.
A release now wakes it whenever something is uncut. `MemorySharesTest.aRelayThatIsRefused...` fails without that. It did so only once the stripes were shorter than the log.

**Repair made no progress under load.** Fetches of up to 128 KiB are served whatever the budget says, and were charged to it. Enough readers thus kept it in debt for good, and longer fetches never had a turn.
Repair's steps had grown past that size when its floor was raised. Such short fetches are no longer charged, and a repair's fetches, which are paced where the copy is made, pass the queue.
This was found by reading, and only the audit tests it.

**Not fixed.** A new test starved all of four relays a little and asked that none of eight subscribers move. It passed when it was written, and one subscriber moves on the later code. It is not in the suite.

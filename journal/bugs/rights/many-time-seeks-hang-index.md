# Many seeks by time from one client hung the index of every node

**Found by** an independent test of rights and limits.

**How it showed** 60,000 seeks into a cold part of the index stopped another user's reader for 19 to 34 s.

**Cause** Each new seek, epoch and fetch tried every waiting seek again, on the loop that feeds readers and shards.

**Fix** A new seek tries only itself. `WaitingQuestions` ends a pass once 64 must wait on, and sends those to the back every 100
ms, so that a block which cannot be fetched holds up no other.

**Test** `WaitingQuestionsTest` counts the tries. It tests the new class, so it cannot run on the old code. On real processes,
180,000 seeks were answered, and the other reader waited 36 ms at most.

**Cost** A seek that must wait does so behind earlier ones.

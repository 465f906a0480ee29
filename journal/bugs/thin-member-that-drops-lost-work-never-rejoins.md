# An evicted member that drops its lost work never joins again

**Fixed.** Found by an independent test of the Python and Node.js clients.

**How it shows.** The member waited with no error. After 45 s its group still had no member. The poll timeout does the same to a worker that passes over a message without a commit.

**To stage it.** Let a Python or Node.js member commit in bulk. Evict it with ten messages in hand, and drop them in `on_lost`, as the manual says. With nothing in hand it comes back.

**Cause, from reading the code.** `IssuedReceipts` keeps the member out until a receipt comes back, and that of the `lost` notice would do. The clients commit a notice only once the program has committed the last message that it was handed, lost or not.

**Fix.** Once a member has lost all its slots, the messages that it was handed need no commit, so the notice's receipt goes back. That stores nothing for the lost keys.

**Test.** "an evicted member that drops its work joins again", in both clients' tests.

**Cost.** None.

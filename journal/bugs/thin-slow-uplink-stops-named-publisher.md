# On an uplink of 2 Mbit/s, a named publisher with a backlog stores almost nothing, and stops

**Open.** Found by an independent test of the Python and Node.js clients.

**How it shows.** After about 67 s it stopped with "the body comes too slowly". Python had stored 524 of 6,000 messages, and Node.js 119. Publishers without a name store all in 30 s.

**To stage it.** Send 6 MB from a named publisher with default settings, over a link of 2 Mbit/s.

**Cause, from reading the code.** Both clients always send 16 batches of 256 KiB at once. Each then needs 17 s, but is abandoned after 5 s and then 10 s, and the closed sockets go on sending. The node also refuses a body that brings under 128 KiB in 10 s.

**Fix to try.** Shrink the window when answers are late, send the oldest batch first, and let a timeout count only silence.

**Test.** None yet.

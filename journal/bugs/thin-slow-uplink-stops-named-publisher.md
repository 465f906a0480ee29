# On an uplink of 2 Mbit/s, a named publisher with a backlog stores almost nothing, and stops

**Fixed.** Found by an independent test of the Python and Node.js clients.

**How it shows.** After about 67 s it stopped with "the body comes too slowly". Python had stored 524 of 6,000 messages, and Node.js 119. Publishers without a name store all in 30 s.

**To stage it.** Send 6 MB from a named publisher with default settings, over a link of 2 Mbit/s.

**Cause, from reading the code.** Both clients always send 16 batches of 256 KiB at once. Each then needs 17 s, but is abandoned after 5 s and then 10 s, and the closed sockets go on sending. The node also refuses a body that brings under 128 KiB in 10 s.

**Fix.** The window begins at two batches, and grows by one with each answer, up to 16. An answer that took over 2 s halves it. After a failed attempt it is one, and a batch is repeated only once it is within the window. Its timeout stands still meanwhile.

**Test.** "after a refusal the oldest batch goes alone", in both clients' tests.

**Cost.** A new publisher takes three round trips to fill its window, and so does one after a failure.

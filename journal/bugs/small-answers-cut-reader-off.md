# Several small answers from the disk cut a healthy reader off

**Fixed.** `CrowdedReadersTest` found it, when unrelated changes shifted its timing.

**Cause.** An answer of up to 64 KiB needs no reservation while memory is ample. Several such answers were being read from the disk when the share ran out, and together they passed what a backlog may then grow by.

**Fix.** `FetchLane` adds up a connection's small answers that are being read. The one with which they stop being small reserves room for all.

**Test.** `CrowdedReadersTest.readersWhoseEntriesFillTheShareAreNotCutOff`, unchanged.

**Cost.** A replay of many small ranges takes a reservation for each 64 KiB.

# `Weft.connect` fails on a healthy cluster if the first four of its servers are silent

**Open.** Found by a test of the faults that other systems' users have reported.

**How it shows.** Behind one, two and three silent servers, a connection took 0.6, 1.6 and 3.6 s. Behind four it failed after 5 s, without having tried one that works. Release 0.5 has it too.

**To stage it.** List four servers that never answer before three that work. The addresses of one name are raced, so silent ones among those do no harm.

**Cause, from reading the code.** `FrontCalls` always begins with the first server, and doubles an attempt's time after each timeout, also when it goes on to another.

**Fix to try.** Try every server before giving any of them longer, or race them.

**Test.** `SilentServersTest.itGetsPastFour`, which is expected to fail. Beside it, `itGetsPastThree` passes.

# In an outage, one reader opened over 100 connections a second

**Fixed.** Found when `StartWithoutCommandTest` took 35 s on a busy machine, and its publishers' 30 s ran out. They were told so, and nothing acknowledged was lost.

**Cause.** That outage is mostly cold JVMs: four nodes and three or four commands take over 100 s of processor time. The product added to it in three ways.

| What | Before | Now |
| --- | --- | --- |
| A reader took a TLS handshake for an answer, so each refusal was its first and it connected again at once | 110 connections a second in all, to real nodes | It waits for its tick |
| While the order stood still, a reader probed every broker at each tick | 123 a second in all, in the simulator | 9. After a second it probes once a second |
| `start-without` with a token retried for 5 s before it advised a certificate | 7.2 s on four busy cores | 3.6 s. Each node is asked once |

**What is left.** The test still needs about four cores. On four shared ones its outage took 25 to 32 s before, and 30 and 41 s after, as the machine's load rose.
Half of a node's time there is the JIT's. A waiting voter also connects about 30 times a second for its surveys, and a reader up to 20 times to index servers.

**Test.** `ReaderInOutageTest`.

**Cost.** In a stall of over a second, a broker that freezes is noticed up to a second later.

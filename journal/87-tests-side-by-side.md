# Running the tests side by side

`.ci/run` took 735 s on 32 cores and `mvn verify` 15m30s on two, with one test at a time. A profile of four of the longest
simulations (async-profiler, `itimer`) was flat: no method had more than 2.2%, and the compilers had a fifth. So there was
nothing cheap to remove, and the gain had to come from using the other cores.

| Change | Why |
| --- | --- |
| One JVM for every four cores | A test of real nodes keeps several busy |
| Three simulations of one class at once in each | The longest class set the total. It also uses both cores of a small machine, with no real nodes beside it |
| Nodes and commands in tests run on the first compiler only | They end before the second pays off. The audit and CI's other steps still use both |
| `freePorts` holds the UDP ports of the same numbers | It checked and let go, so two JVMs could pick one port while a node was down |
| CI's five steps run at once from eight cores up | They share nothing but the launcher's build, which is made first |

No test's limits, seeds or workload changed for this.

There is no clean figure. Every run was at idle priority on 20 cores, beside other work that kept the load average between 30
and 100. There `mvn verify` passed in 8m38s, using 42 minutes of CPU, and later took 11m49s within a `.ci/run` of 975 s.
Neither was run serially for comparison, and nothing was timed on two cores.

# Measuring the read side

Most of the read side had never been timed on a machine of its own. `bench/reads` (d72d3c5) does that. The figures are single
runs on 32 virtual cores and JDK 25, on tmpfs unless they say otherwise, and the two commits ran on different hosts.

| Step | 09c3169 | dc49c00 | Aim |
| --- | --- | --- | --- |
| Loopback TCP, GB/s | 20.6 | 23.0 | |
| 1 and 5 groups, GB/s (ack p99, ms) | 1.6 (149), 5.2 (178) | | |
| 30 groups | 8.7, 42% (127) | 11.8, 51% (101) | 70%: **missed** |
| 300 groups | 9.6, 47% (103) | 13.5, 59% (67) | 70%: **missed** |
| Five groups at half: ack and delivery p99, ms | 22.6, 25.0 | | Within 5 |
| Replay from memory, and through two relays, GB/s | 4.0, 1.4 | 3.4, 1.9 | 2 |
| Cold replay, on disk | 1.9 GB/s, 85% of `fio` | | 70% |
| 20 s behind, on disk | The load failed | Caught up in 0.9 s at 73,000/s. Ack p99 25, then 75 ms | At most double: **missed** |
| Bytes for 1 of 100 topics, and 2 of 256 slots | 0.96%, 0.84% | 0.95%, 0.83% | About 1% |
| Logs that leave the brokers, for 5 and 300 groups on relays | 1.03, 2.23 | 1.03, 1.03 | Level |
| Seek p50 in 1 M and 100 M messages, on disk, ms | 9.5, 12.9 | | About the same |

## Many groups

With 300 groups, the servers and the client took 27 cores, or 2.0 CPU s/GB. Plain TCP has at most 1.4. In a profile of the
client with 30 groups, 39% was `recv`, 15% the benchmark's check of every byte, 5% the CRC and about 5% parsing. The nodes also
spend about four cores whatever the rate. So 70% needs every core busy and nearly nothing else.

| Attempt | Result |
| --- | --- |
| 12 client loops for 6, on 16 shared cores | 3.4 to 5.2 GB/s with 30 groups. The benchmark's limit was the first bound, and is now three quarters of the cores |
| Four fetch loops a lane, for one | Kept, and not timed alone. `sendfile` cost about 0.7 CPU s/GB, so five threads could not have passed 7 GB/s |
| Pooled chunks of 64 MiB, against page faults (`-Dio.netty.allocator.maxOrder=13`) | 5.1 GB/s against 5.2, and with 300 groups 3.2 against 5.9, on those shared cores |
| Windows of 512 KiB and 2 MiB in flight a loop, to stay in the cache | Worse: 43% and 50%, against 51% and 59% |
| ext4 for tmpfs | 46% and 62%: no clear change |

Sharing one fetch among the groups of a process would pass the aim, but only because the benchmark keeps them in one. It was not built.

## Overloaded relays sent their readers to the brokers

With 300 groups the brokers sent 2.23 logs, and delivery p99 was 3.9 s. Logging why servers were avoided showed mostly "slow".
Under overload each relay holds up the other in turn, so a loop's readers soon avoided both and went to the spares, which are the
brokers. A reader now leaves a slow server only for another in its ring (8ed0401), and the next run had 1.03 and 31 ms. That run
did not fall behind at all, so it does not show the rule at work. Relays that fall silent still send readers to the brokers.

## One reader through relays

Timing each stripe showed pulls opening five at a time, and up to 18 ms between a fill's end and the reader having it. I guessed that
whole stripes were too coarse, but stripes of 1,024 and fills of 2 MiB both left it at 1.1 to 1.3 GB/s. The loop for a pull was
chosen when a stripe *ended*, so pulls that opened together shared one loop, ended together and opened together again. Each now takes
the next loop (8ed0401). Old and new clients in turn on a busy machine gave 1.5 and 1.3 against 1.6 and 1.5. **It is still about half of
a direct replay.** A relayed byte is copied four times and a direct one once, and the relays took about 2 CPU s/GB.

## Left open

- **Catching up** has one poor run. The first method took half of a small cluster's peak, 419,000/s, to a fresh cluster with more
  retention, which left messages unacknowledged. The step now measures the peak on the same cluster, after 40 GB have been
  written. That peak was only 146,000/s, for a reason that was not found. The catch-up took so little time that its p99 comes from
  two or three seconds, which include the start of the reader's JVM.
- **Four filtered readers with no limit on the rate** (`bench/main-job --topics 4 --read-topics 1 --readers 4`, at 1883d47) got 906,000
  of 938,000 a second, were 1.9 s behind, and lost some to retention. Such a run does not wait for filtered readers.

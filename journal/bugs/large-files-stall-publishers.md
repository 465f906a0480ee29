# With large files, a publisher seemed to stall for seconds while no sync did

**Fixed in the load generator. What is left is the wait for a turn at a saturated disk.** Nothing was lost.

**How it showed.** In a benchmark with 27 GB of files, offered more than the disk took, the longest stall was up to 4.5 s. A bystander's slowest sync took 0.4 s.

**Causes.** A trace also timed each stall from when its batch was handed to the client. These are three runs of each in turn, on idle 32-core machines with JDK 25:

```sh
bench/point --retention 4GiB --prime 0 --warmup 5 --seconds 55 --rates 400000 --then='--warmup 1 --seconds 15 --rates 0'
```

| | Before | After |
| --- | --- | --- |
| Carried, thousand/s | 164, 206, 242 | 258, 205, 230 |
| The longest stall, s | 4.2, 7.0, 4.1 | 2.0, 2.1, 3.3 |
| Of that, inside Weft | 2.2, 3.4, 1.7 | 1.8, 1.8, 3.1 |
| The bystander's slowest sync, s | 0.20, 0.32, 0.22 | 0.19, 0.30, 0.22 |

1. **Half was the generator's own.** It keeps 512 MiB in flight, and the rest waits with each publisher. A publisher whose turn came took all the room that was free, so a round of 1,000 lasted seconds. Now a turn is one batch.
2. **The other half is the client's fair queue.** Three more runs gave each second's figures. The disk has two speeds, and changes between them within a second.
   At the quick one Weft carries 400,000 to 900,000 a second, and no publisher waits over 0.5 s. At the slow one it carries a steady 140,000, and the longest wait of each second is 0.8 to 2.1 s.
   There one batch of each publisher takes 0.47 s. Publishers with no backlog get every other turn, and the brokers' queues differ, so the unluckiest waits two to four such rounds. The simulator gave 2.4 rounds with 500 publishers, and 1.1 for the usual one.

So no batch hangs, and there is nothing in the store to mend. The rate is the disk's: it took 450 MB/s in those seconds, and BookKeeper is bound alike.

**A wrong guess** was that the client joins a publisher's waiting batches into one long turn. It sends one batch a turn.

**Test.** `BenchTest.publishersThatWaitForRoomSendOneBatchEachInTurn`.

**Cost.** None. Stalls that earlier releases' benchmarks reported for an overload are too long.

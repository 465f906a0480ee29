# Looking for leaks after epochs left the heap

Epochs and slices became views of pooled buffers ([105](105-encoded-once.md)), so we ran real clusters with Netty's leak
detector, and a collection every 10 s. No run reported a leak or a use after release.

| Run | Commit | Detector | Result |
| --- | --- | --- | --- |
| `weft-testing/soak --minutes 8 --rate 1000 --seed 5` | `0098191` | `paranoid` | 156 faults, 482,992 messages, 0 violations |
| `audit/run --scenario f1-tls-trim --rate 600 --seconds 150 --seed 21`, upgrading from `8569a0f` | `914b3da` | `paranoid` | Stuck, twice |
| The same | `914b3da` | `simple`, with `samplingInterval=1` | Passed, with 113,506 messages in the log |

`paranoid` takes a stack trace when a buffer is read. That scenario stores nearly every slice by reference, and an index
server that waited for one looked through up to 512 KiB of epochs again after each fetch. In the run that we looked into, its
loop spent 96 s of 103 on the processor, and was taking a trace there when we dumped it. Shards took 22 s or more to load.
The last run tracks every buffer too, without those traces, and no shard took more than 220 ms.

The detector only magnified work that grew with the square of the slices in those 512 KiB. So an index server now looks at most
32 such epochs ahead. The run that had stuck then passed under `paranoid`, with no leak, and no shard took more than 1.1 s.

# Filtered readers of a log that needs hundreds of relays

**Problem.** On 760 machines, 300 groups of one topic each got 235,000 of 4 M messages a second ([69](69-a-thousand-machines.md)). On
one machine, four readers of one topic in four got 19%. These turned out to be two different things.

## On one machine

The benchmark's closed loop waited for full readers and not for filtered ones, and its retention held one second of the log. At
8569a0f the readers passed about 1.4 M a second and the publishers took the rest of the machine, so in five runs of six the readers
were trimmed. Each then went to the first kept position, opened 64 stripes, and was trimmed again. The benchmark now counts each
topic's acknowledgements and waits for filtered readers as well. That is a change of method, not of speed. In a profile, the
filter and its copies were 3% of the nodes' time, and the sockets of the second crossing most of the rest.

## On many

`ManyRelaysTest` has the shape of the large run: 256 relays and 1,000 stripes a second, with a link limit on each relay, and one in
sixteen as slow as the slowest machine. Its readers start 2 s behind. At 8569a0f, given an index cache that spares the
relays the archive, they lost 0.4 s every second, while the relays pulled 3.1 times the log.

| Cause | Change |
| --- | --- |
| A stripe that had arrived still counted for its credit, the most that any recent one took. So the buffer covered under a second of the log, and one slow relay stopped all others | A whole stripe counts for its bytes. Credit follows the mean, and is topped up |
| The window widened only as the first stripe finished, at the pace of the slowest server | It widens whenever one stripe overtakes another |
| A reader left a slow relay one stripe at a time, waiting a second for each | All its stripes move at once |
| Every relay took the whole index, to use 1/256 of it. A parent in the tree then sends 16 copies, about 42 MB/s at Kestrel's rate | A relay asks its parent for the entries of its stripes: 23 copies of the index in the cluster, down from 257 |
| Every relay asked the root for every closed segment, and again after any slow fetch | Such questions go up the tree, and are cached at each level |
| A pull for each stripe, and ten heartbeats a second from each relay | Stripes and heartbeats stretch with the ring |
| Three rings, each taking in the whole log | One by default. Since [82](82-spreading-stripes.md), rings only bound a reader's connections |

With all of these, and 14 simulated seconds each:

| Stripes pulled as one | Frames a second for a reader, at the end | Behind, in the last 5 s |
| --- | --- | --- |
| 1 | 2,100 to 5,300 | 1.1 to 2.2 s |
| 2 | 3,300 to 3,700 | 0.5 to 0.8 s |
| 4 | 1,100 to 1,400 | 0.7 to 1.4 s |

Four was chosen from 256 relays on, because on those machines packets cost more than anything else. The simulator charges nothing
for a frame. Eight would take over a second to cross a slow link.

**Wrong guess.** I expected the first row to be the whole cure. With it and the stretch, the readers still lost 0.7 s a second, in a
model that also, by mistake, squeezed one parent's index through a link scaled for payloads. That mistake shows a real cost: a slow
parent delays the stripes of sixteen relays.

## On separate machines

Kestrel's 4 M a second were then delivered ([scale.md](../docs/scale.md)), but three times all readers stalled for 8 to 10 s, once just after
the leader was killed. The likely cause was new: a relay's last resort was its own index. Any silence of the whole tree thus woke
every relay, and each then took its parent's recent epochs, 64 MiB in that run. `FeedTest` shows the waking, and the last resort is now
the top of the tree. The run's logs do not prove that this was the cause. [102](102-why-all-readers-stalled.md) tests it in the simulator.

## Not built

| Design | Why not |
| --- | --- |
| The index names each batch's topic, and the reader fetches only those | The one design in which all cost follows the wanted bytes, for batches of one topic. It changes descriptors and stored slices, and helps neither mixed batches, shares of the keys, nor readers with limited rights |
| One standing pull for each relay | It saves the requests, which are a fifth of the frames left. The reader must still hear of every stripe |
| Relays divide the log by broker | Every relay must then tell every reader how far it has got, for each epoch |

**What remains.** A filtered reader's own cost is now level up to 256 relays, and grows with the log beyond that. The relays still
take in the whole log once for each place in it that is being read, so readers that are further apart than the relays' summed cache
do not share that work.

# Forty-eight separate brokers

## First question

Written before the run. The simulator carries 78% of 48 uneven links within 47 ms. Eight real brokers peak at 94% of theirs, but have a p99 of 70 ms or more at every rate. On 48, release 0.3 kept only 46% within 100 ms, and starved publishers at 4 M/s.
One machine cannot show why: it has a third of the bandwidth, and its packets are nearly free.

1. Do credit and placement by capacity now carry 4 M/s on 48 brokers, with 40,000 connections and 300 groups, through faults?
2. Which stage grows from eight brokers to 48: the store, the ordering, or the clients?
3. How much of the tail is the network's own? Each machine now times bare round trips during the load.

Fewer brokers cannot answer the first two.

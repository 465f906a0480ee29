# Does Kestrel's load hold with real reading?

Every earlier large run read each byte once. These read it four or six times, on separate machines.

## First question

Written before the run. On one machine all nodes share one memory bus and have no link to fill, so it cannot say whether reading spreads over the links.

1. Six groups read everything from eight brokers. Release 0.5 had one broker send 475 MB/s and the median 7. Is it even now, and does delivery stay within 50 ms of the ack at 70% of the links?
2. At a sixth of Kestrel's size, with each byte read four times by groups that share keys: what fills first, with relays and without? Where does a request's time go?

That takes eight brokers, five voters, 12 relays and 24 clients.

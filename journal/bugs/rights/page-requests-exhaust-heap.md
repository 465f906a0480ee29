# Unread answers of the web page ran a node out of memory

**Found by** an independent test of rights and limits.

**How it showed** 60 groups of 1,024 long topics made `/overview` 15 MB. 64 connections that did not read it ended the node.

**Cause** Answers were in no share and had no bound on their size, and `Survey` kept every group's whole description.

**Fix** Answers draw on a new share, `web_answers`, until their connection closes, and get status 503 without room. Large ones
may use only half, so metrics get through. The page shows 16 topics of a wider group and the number of the others, which bounds an
answer near 5 MB. `Survey` keeps no offsets or notes, and 4 MiB of topics' names. Beyond that a wide group's lag is shown only to
those who may watch it or see every topic.

**Test** `UnreadAnswersTest.aPageIsSmallAndNoNodeStops`. The refusal was seen on real processes, with 250 unread answers of 4.3 MB.

**Cost** The other shares of buffers are 3% smaller.

# A thin link to one broker held a publisher for 15 s, and two lost its messages

**Found by** an independent test of the fixes.

**How it showed.** With one message of 500 KB a second, a path of 20 KB/s to one of three brokers stalled the publisher for 15.5 s. With two such paths of five, 13 of 40 messages were
reported lost. Before [the fix for a publisher's own thin link](slow-link-publisher-loses-message.md), the longest wait was 0.3 s.

**Cause.** A batch that is still arriving was not sent elsewhere for half of `deliveryTimeout`, and that counted from each send. The publisher could not tell its own thin link, where a copy does harm, from one broker's.

**Fix.** Only a batch's first send waits, and meanwhile the client measures (`BandwidthProbe`). It sends two other brokers a ping that is padded to a 32nd of the upload. Once the upload has taken 64 times as long as the quicker ping,
the batch is sent again as in release 0.2. A link that both share cannot cause that: it needs at least a 32nd of the upload's whole time for the ping, so the upload ends first. The pings take up to a 16th of such a link's time,
so the batches around them get a 16th of the timeout more. If no ping is answered, the half still holds.

On a loaded machine, 43 ms of silence in mid-upload also set off copies. A broker may now be silent for as long as the frame has been arriving, up to a second (`Upload`).

**Test.** `ThinLinkTest`: `andDoesNotWaitLongForThat`, `thinWaysToAsManyBrokersAsMayFailHoldNoMessageForLong`, `andProbesItsOwnLinkOnlyOnceForMany` and `alsoIfNothingComesBackForAMoment`.
The link in `aPublisherSendsOneOnlyOnce` passed every frame under 1 MB at once, as no thin link does. It now carries all frames at the same rate, and the test also bounds the bytes.

On real processes, in one run each, the longest waits were 0.8 s with one thin path and 0.6 s with two, and nothing was lost. With the probe alone, on a loaded machine, they were 2.5 s and 4.4 s,
and behind its own link of 49 KB/s a message of 1 MB arrived after 31 s, as it did without the probe.

**Cost.** On its own thin link a publisher sends about 6% more for one upload, and at most once in twice that upload's time, or once a minute. Its delivery timeout is then 32 s, not 30. A broker that stops in mid-upload is left up to a second later.
The wait is at least 64 round trips, so it stays 15 s for a client that is over 100 ms or so away, and while the other brokers are of release 0.2.

**Tried and failed.** All on paper. Earlier quick batches prove nothing if the client's own link has become thin since, and a copy then loses a message that would have arrived. Later batches that overtake it do not help a publisher that
waits for each outcome. The upload's progress does not tell whose link is thin.

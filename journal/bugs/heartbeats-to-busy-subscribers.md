# A busy subscriber got heartbeats that it did not need

**How it showed.** Readers that got 80 frames of messages a second [woke 112 times](../where-reading-time-goes.md). It cost only processor time.

**Cause.** A heartbeat was due if the count of beats had passed that of the last frame, and the count was raised just before the comparison. Demands that the head answers with nothing, once a second, sent one more.

**Fix.** A loop beats twice in a heartbeat, and a pull gets an empty frame only after two beats with none. So the longest silence is as before. **Test.** `FewFramesTest`.

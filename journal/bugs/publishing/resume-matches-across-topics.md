# A resume skipped lines for messages that the name had on another topic

**Found by** a review of the code, and shown with the real command.

**How it showed.** The command published `tick` under a name, and another program used that name for one message on another topic. A resume with two lines of `tick` then published nothing and succeeded.

**Cause.** Where a name has no fingerprint, `LogSearch` takes the newest messages of its slot for its last ones. It read only `--topic`, so older messages stood in for those on other topics. That matched if the input repeats itself.

**Fix.** It reads all topics, and refuses if one of the name's messages is on another.

**Test.** `ResumeTest.linesThatRepeatAreNotTakenForWhatTheNamePublishedOnAnotherTopic`, and `SecurityTest.aResumeLooksUpLinesOnlyInATopicThatItsUserMayRead`.

**Cost.** On a busy log the search takes longer, and may need a larger `--timeout`. It runs only for a name with no fingerprint. It cannot see a topic that the user may publish to and may not read.

# A deletion whose answer was lost also deleted the name's next life

**Found by** a review of the code, and shown in the simulator.

**How it showed.** `deletePublisherName` took effect, and its answer was lost. A publisher opened the name afresh and published. The call then deleted that too, so the publisher was ended and its count was gone.

**Cause.** The request names the identity to delete, so its repeat did nothing and answered with the new identity. The client then asked again with that one.

**Fix.** A call deletes only the identity that it first found. If the name has another by then, the client cannot know whether it was deleted in between, so it fails as `UNREACHABLE` and says so.

**Test.** `LostAnswersTest.whichLeavesANameThatWasOpenedAgainMeanwhile`.

**Cost.** An open that falls between the call's two requests makes it fail, also without a fault. It needs a new client.

# An admin of an older release, or over a second away, lost every race against constant changes

**Found by** a review of the fixes.

**How it showed.** In the simulator, nearby admins changed a setting without a pause. The same call from a client of release 0.2, or from one with a round trip of 1.2 s, never got through.

**Cause.** [The root keeps a turn](../publishing/far-client-starved.md) for one second, and kept none for the ticket that a node drew for an old client.

**Fix.** The node asks again for an old client under the same ticket, if that is still connected after the node has learned the new revision. That is the rule by which it asked the first time. A sender that comes back after its turn has run out gets four seconds for the next.

**Test.** `FarClientsTest.soDoesAnAdminOfAnOlderRelease` and `andOneThatIsOverASecondAway`.

**Cost.** Such a far admin can hold the others up for four seconds. One with a longer round trip than that can still time out while others never pause.

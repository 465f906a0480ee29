# A reset by a client of 0.4 hung if the group had topics that its user may not see

**Fixed.** An independent test of the clients found it. [A fix](rights-describe-names-topics-of-own-groups.md) had caused it, and no release has it.

**How it showed.** 0.4's `weft groups reset --to start` threw on its loop, and had not ended after 90 s. The group's topic was kept, trimmed and hidden from the user.

**Cause.** A description had `(hidden)` in place of such topics. The client asks the archive where the described topics begin, and its own check of the name threw where nothing completes the call.

**Fix.** The name is `__weft_hidden`, which is valid and reserved. No right to a prefix covers reading it. So the old client fares as it did with the real names: the archive refuses it, and with no archive the reset is made.

**Test.** `HiddenFromUsersTest.whatStandsForHiddenTopicsIsAValidNameThatNoPrefixCanRead`.

**Cost.** Nobody can publish to one more name.

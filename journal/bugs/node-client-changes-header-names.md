# Node's client stored a header under another name

**Found by** an independent test, before the release.

**How it showed.** A header whose name was null was stored as `null`, and one whose name was bytes lost those that are not UTF-8.

**Cause.** The name was checked as a value, and then made a string.

**Fix.** A name that is no string is a `TypeError`.

**Test.** "A bad message is refused alone".

**Cost.** None.

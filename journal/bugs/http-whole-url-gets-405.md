# A POST to a whole URL got 405

**Fixed.** Found by a comparison with HTTP's standards.

**How it showed.** A proxy may send `POST http://host/v1/messages`, and RFC 9112 demands that a server take it.

**Cause.** The route was chosen by the whole target.

**Fix.** The scheme and the host are taken off first. That host counts in place of the header's.

**Test.** `HttpProxiesTest.aWholeUrlIsTakenAndItsHostCounts`.

**Cost.** None.

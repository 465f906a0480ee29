# With about 36 topics that hide messages, a bookmark over HTTP was dropped, and its reader told of a false loss

**Fixed.** Found by an independent test of the clients for Python and Node.js.

**Cause.** A bookmark of over 2,048 characters was replaced by its bare position, in silence, so that it would fit in a URL.

**Fix.** It is never shortened. A node takes URLs of 32 KiB, where it took 4, and both clients take long headers. A request that has not asked for bookmarks gets no `Weft-Bookmark` in place of a long one, since many proxies would fail the whole answer.

**Test.** `GoingOnTest.aLongBookmarkIsNeverShortened`, and in both clients' tests a read that keeps a long bookmark.

**Cost.** Beyond some 400 such topics the URL is too long, and the read is refused with that cause. The Python client of 0.6 fails on a header of over 8 KiB.

# An upload that takes over two minutes is thrown away, so a slow link never archives a backlog

**Fixed.** An upload counts as progress for as long as it lasts.

Found by an independent test of crashes. At 520 KB/s, a file of 64 MiB was uploaded again and again.

**Cause.** A job gave up 120 s after the start of an upload.

**Fix.** The store's client already fails after 10 s with no bytes moving, so the job no longer times uploads.

**Test.** `StoreFaultsTest.anUploadMayTakeMinutes`.

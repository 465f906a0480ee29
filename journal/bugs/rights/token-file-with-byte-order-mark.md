# A good token that was saved with a byte order mark was called unknown

**Found by** an independent test of users' reports.

**How it showed.** A token file in UTF-8 with the mark was refused as revoked, and one in UTF-16 gave "Input length = 1".

**Cause.** The file was read as plain UTF-8.

**Fix.** Token files and settings files are both read by `TextFile`.

**Test.** `CommandFaultsTest.aTokenFileMayHaveAByteOrderMark`.

**Cost.** None. Certificates and keys in UTF-16 are still not read.

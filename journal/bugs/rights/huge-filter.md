# A filter of millions of topics was decoded before it was counted

**Found by** a review of the code, and one sighting on a node of 1 GiB.

**How it showed** One notice of up to 32 MiB became hundreds of MB of strings.

**Cause** `FEED`, `INDEX` and `FETCH` had no limit on requests, and no service had one on notices.

**Fix** Those three decode no request or notice of over 512 KiB, twice the largest filter. The limit on a service's requests
holds for its notices too.

**Test** `ReturnedMemoryTest.aFilterOfVeryManyTopicsIsNotDecoded`.

**Cost** None.

# One blank answer to a listing made a recovery give up the whole archived log

**Found by** an independent test with a mock of the store. One object was lost, and one listing got status 200 with no body, or with a page of HTML.
The plan named every object as lost. A topic that had lost nothing was left with 0 of its 200 messages.

**Cause.** The library does not check an answer's root element, so any body is a page without keys. Weft took that for the end, and took an object for lost because the listing lacked it.

**Fix.** A page must say whether it is the last, must lead on if it is not, and may have only keys that were asked for. Anything else is a passing failure, which is repeated.
A get must answer with its range, since a blank one made a page of the manifest count as damaged, and so as lost. That also ends "damaged" for a store that ignores `Range`.

An object that a listing lacks is then asked for. If it is there, the plan fails. To count it as present was the other choice, but such a listing may also lack the unlisted files that stand in for lost ones.

| Who else lists | What a short listing does |
| --- | --- |
| The check of a store's identity | The store counts as another's, and nothing is done |
| The sweep of a failed job's prefix | Files stay. Keys outside the prefix, which it would have deleted, now fail the page |
| The search for marks, and for later jobs' files | It misses another cluster. Those names are not known beforehand, so only the check of the page guards this. A copy itself holds all [from its start](bucket-device-clone-deletes-objects.md), with no listing |

**Cost.** One get for each lost object, in turn.

**Test.** `S3BucketTest`, and `ArchiveLossTest.nothingIsGivenUpBecauseAListingLacksIt`.

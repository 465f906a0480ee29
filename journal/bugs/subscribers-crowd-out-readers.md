# With little memory for filters, readers stood still with no error

**How it showed.** 1,308 readers lost both relays, on nodes with 10 MiB for filters. One stood for 130 s, and 708 stayed behind. In a simulation with 60 readers and 256 KiB, half of them stood, and their number grew.

**Cause.** There were two.

- A subscription takes 24 KiB, and could take the last of the share. Following the index and fetching from a replica draw on the same share, and a head needs both. So subscriptions starved their own heads, and all who read directly.
- A reader that had been advised to subscribe went from server to server for ever, though it had the right to fetch for itself at a fraction of that memory.

**Fix.** Subscriptions leave a quarter of the share. A reader that is refused three times in a row fetches for itself for about a minute, and then follows the advice again.

**What remains.** A reader that may not read every topic can only subscribe. It waits for room, and fails only at its `stallTimeout`.

With ample memory and two busy cores, one reader of that crowd stood for 56 s. That had [another cause](late-readers-close-each-others-gatherings.md).

**Test.** `CrowdedReadersTest.readersForWhoseFiltersNoFeedServerHasRoomKeepUp`.

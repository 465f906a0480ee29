# On equal links with room in all, the top relay is overloaded and readers fall out of retention

**Fixed.** Found by an independent test of readers on shaped links.

**How it shows.** One relay's link was full while others sent next to nothing. The relays below it got the log late. Some readers fell 50 s behind, and got `TrimmedException`.

**To stage it.** Let 24 readers follow a whole log of 1 MB/s through six relays with links of 7 MB/s. With 20 MB/s all keep up.

**Cause, from reading the code.** `InterestTable.spread` gives each relay the same number of readers, but the top of the tree also feeds four relays. So it needs 8 MB/s where the others need 4. A relay never leaves a parent for losing ground, and [readers cannot leave](read-readers-never-leave-full-relays.md).

**Fix.** [Whoever loses ground moves](../losing-ground.md). The top's capacity for readers is measured beside what it feeds, and a relay leaves a parent that holds it back.

**Test.** `UnevenLinksTest`, with equal links.

**Cost.** The relays that leave read the log from the brokers, until the end of their block of positions.

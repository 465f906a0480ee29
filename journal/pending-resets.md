# A reset that does not know the group's topics

Where "the start" is, and what is hidden there, depends on a reader's topics. A reset runs before the group's next member names those. Three bugs came from using the topics that the group had read last.

| Option | Verdict |
| --- | --- |
| Refuse the reset of a new group while any topic keeps messages below the log | Refuses what the manual allows, and does nothing for a group that changes its topics |
| Go to the lowest start of all topics, with marks for all | A reader of the whole log would stand below its start. The marks of 20,000 topics do not fit in a group |
| Store the log's end, and have the first member accept what is hidden below it | Small, but a message from before the reset that expires before the first read is lost untold |
| The same, and also store the marks of up to 256 other topics | Chosen. It is exact for those, and is the row above for the rest |

A topic that has lost nothing, or just what the log has, takes [five characters in a list](bugs/fixes-resets-use-up-groups-memory.md) in place of a mark.

The member completes the reset before it joins, with an ordinary reset at a revision that it learned before it read the group. So members that open at once agree, and no format is needed.
A join removes the note, since its offset is 0. A member of release 0.4 ignores the note and heeds the marks, so [its shard moves the group back](bugs/reset-across-releases-skips-archive.md).

# Who owns a reader's accepted losses

A reader that asks for whatever is kept passes over losses that lie beyond its position. That knowledge lay in one table for the whole reader, in marks that a group stored once, and in a server's guess from the position.
Independent tests found 21 bugs where these disagreed: silent skips, false alarms, and errors with no way on.

Now each slot has a position and *marks*, and whatever sets one sets the other: the open, a seek, the group, or a bookmark. `PassedFloors.common` gives the marks that hold for several slots at once. Leaving a mark out is always safe.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does a server know that a reader is new, or a scan? | By marks with reserved names. The first lapses as the position passes it, and groups store it with no new format | A flag in the request, which a group would have to store too. The guess from the position, which was wrong for a group that had read up to there |
| What does a shared group store? | Marks for each set of slots | Only those that hold for all slots. That was built first: in 29 of 30 seeds of `ResumeModelTest`, two members that restarted after each exception never got on |
| When do marks go with a commit? | When they differ from the last commit's, or pass over tombstones | Always, which is up to 2,048 in each. Only the changes, which is wrong once another member has raised a mark |
| How does HTTP go on after a 410? | `from=kept:POSITION`, which accepts what is gone by then | A bookmark, which may not fit in a URL |
| Where does a page's bookmark go? | In a last line, if asked for | In a header, which leaves before the reader may turn from files to the log |
| Does a reset to a number accept a loss? | No: that takes `kept:POSITION` | Yes, which would let a rewind skip in silence |

One request to the archive has one set of marks. So a member whose slots have accepted different losses can be told of one a second time.

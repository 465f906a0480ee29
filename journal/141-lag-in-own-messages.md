# Lag in a group's own messages

**The problem.** Lag was the log's end minus the committed position, so a group with one unread message could show 60,007. Once
Kafka's control records had gone, a caught-up group on a quiet partition would have shown lag for ever.

Only the last of these was built.

| Option | Why not |
| --- | --- |
| Readers report a count with each commit | A stopped group reports nothing, and its lag matters most. Kafka's clients report nothing at all |
| Read the log from the commit on | Exact, but each scrape of each node would read every backlog |
| [Summaries](140-summaries-of-the-log.md) alone | Exact at 0 and for a quiet topic. Elsewhere they interpolate, and they know nothing of slots: a caught-up group whose members committed at different positions would show lag |
| Summaries, and a read of what they leave in doubt | Chosen |

The doubt is the run that the commit cuts, and for a group that shares its keys, the stretch between its slots' positions. In
`LagTest`, six exact counts on a log of 20,000 messages in 100 topics read fewer than 10,000 positions together.

A stopped group is read for only once. What is remembered is how many of the track's messages it has *passed*, which stays true
as the track grows and as its runs are joined. A running group has moved by the next question, so it is read for only if the doubt
is 2,048 positions or fewer. All such reading takes at most 1% of a node's time, because a page that is left open asks every second.

The node counts, not the client, since a monitoring token may watch a group without the right to read its topics.
`GroupInfo.lag()` keeps its meaning: Kafka's coordinators describe groups often, and should not ask every broker each time.

With `bench/point --nodes 5 --workload groups --rates 10000` on an overloaded machine, a scrape of 300 groups took 1.4 s, of the
3 s that it is allowed. Each description waits for a commit, so they now go 32 at a time and not 8. That was not timed again.

## The Kafka listener's reads

A search by time used two caches of what the listener had read, both lost at each restart. Runs carry a latest timestamp, so
`Timeline` went. `Searched` stays, so that a search through compressed batches, whose timestamps a broker does not see, can resume.

A scan now names the topics that are fetched. It reads unfiltered while those are more than half of the log, because a filtered read
then went through a feed, which copies every byte twice more. That threshold is reasoned, not measured.

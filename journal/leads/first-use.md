# Leads from a new user's work

| Suspicion | Verdict | Test or reason |
| --- | --- | --- |
| The exactly-once worker skips or repeats once its checkpoints are trimmed | Fixed | [recipe-worker-forgets-its-place](../bugs/recipe-worker-forgets-its-place.md) |
| A cut read over HTTP/1.0 looks whole | Fixed | [clients-http-1.0-cut-read-looks-whole](../bugs/clients-http-1.0-cut-read-looks-whole.md) |
| `cluster up --set` silently leaves an existing cluster's retention as it is | Fixed: it names the command that changes it | `AdminCommandsTest.clusterUpSaysThatFilesDoNotChangeTheClustersSettings`. Applying it would let an old start script shorten a retention |
| `trim --dry-run` counts kept topics' messages as deleted | Fixed: it gives a bound, and says why | `AdminCommandsTest.aDryRunDoesNotCountKeptMessagesAsDeleted` |
| After a topic's deletion, `publish --resume` publishes nothing and says nothing | No fault | The lines were published once, which is all that a name promises. `ResumeTest` requires a resume to be quiet |
| A reset group's first reader is told that it "last read other topics" | Fixed | `AdminCommandsTest.aResetGroupsFirstReaderIsNotToldOfEarlierReads` |
| `retention.time` on a topic with Kafka's `compact` is shown, but does nothing | Fixed | `SettingRules.checkRetentionApplies` |
| No page says that Streams needs the admin right to purge | Fixed | docs/kafka.md |
| `groups reset` creates a mistyped group, and `read` of an unknown topic prints nothing | No fault | A reset may come before a group's first read, and a reader before a topic's first message |
| HTTP stores a timestamp of -5 | No fault | It is a time before 1970, and is stored as it was sent |
| A wrong duration exits with 1 in `topics set`, and with 2 in `admin settings` | Not changed | The cluster judges a topic's settings, and the command reports its refusal |
| A user without the admin right creates topics through Kafka, but not with `weft topics create` | No fault | Both are as documented. Kafka's programs create their own topics, so that takes `--publish`, as a first message does |
| The tarball has no `examples/` | Fixed | `bin/package` copies their sources |

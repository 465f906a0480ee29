# Leads about loads near the limits

Suspicions from an independent test on nodes of 1 GiB, and what became of each.

| Suspicion | Verdict | Test or reason |
| --- | --- | --- |
| The archive's files fill the catalog | [Fixed](../bugs/kept-topics-fill-the-catalog.md) | `ManyKeptTopicsTest` |
| 48 compacted topics of 4,096 partitions stall the archive | Not reproduced | `ArchivedLookups` now finds the lowest floor once for a question, and not for each partition. After that, three small nodes archived and trimmed such topics in 3 s, three times. The earlier code was not run |
| The leader walks all kept topics for each grant and tick | True, and not changed | It costs processor time only |
| A merge writes sections of 8 MiB on any node | [Fixed](../bugs/merged-sections-outgrow-small-nodes.md) | `ArchiveFileTest` |
| A page larger than its share evicts everything, and itself | True, and harmless | Its reader still gets it, and others read theirs again |
| A listing scans 1,024 topics at once, outside any share | True by the code, and not staged | It holds a page of 128 entries for each topic until the listing ends, and that many only if each topic has over a hundred files |

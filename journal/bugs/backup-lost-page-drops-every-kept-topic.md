# Giving up one small archive segment drops the files of up to every kept topic, though all are whole

**Fixed.** The files below a lost page are found by their names, and listed again.

Found by an independent test of backup and recovery. After one page was given up, none of 260 topics had a message.

**Cause.** `ManifestTree` puts nothing in the place of a lost page. The segments below it stay, unlisted.

**Fix.** A file's name has its series and range, and in segments a record with that name follows it. The plan [looks for unlisted files](../losses-as-ranges.md). If their sizes do not add up to the topic's, it names the gaps between them. Segments that nothing refers to afterwards are freed.

**Test.** `ArchiveLossTest.aLostPageOfTheManifestCostsNoFile`, and `EachLossTest.eachPage`.

**Cost and limits.** A further append for each file in segments. Files that release 0.4 wrote have no such names, so the plan names them as lost. So it does with any beyond 20,000.

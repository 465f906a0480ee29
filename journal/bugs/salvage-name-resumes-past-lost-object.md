# A named publisher resumes past messages that a recovery gave up with a lost object

**Fixed.** Names go back to before the first lost object.

Found by an independent test of the archive's recovery. The resumed publisher sent nothing, and the topic had none of its lines.

**Cause.** Only the brokers' losses counted for names.

**Fix.** All between the hole and the brokers' first position counts as lost slices do.

**Test.** `ArchiveLossTest.noNameResumesPastALostObject`.

**Cost and limits.** Nothing says whose those messages were. So every name that is older than the brokers' first position can go back, as far as 0. The plan lists them.

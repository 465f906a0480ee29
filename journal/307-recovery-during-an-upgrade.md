# 307. A recovery of voters during an upgrade

**Problem.** Nodes of release 0.1 cannot store a history, so such a recovery began none, though the command said that it did.

| Option | Verdict |
| --- | --- |
| Refuse | A cluster without a root cannot end its upgrade, so it would be stranded |
| Begin a history at the upgrade's end if the log was ever recovered | It would end all clients in the rolling upgrade of a cluster that 0.1 recovered long ago |
| The same, only if this release recovered it | Chosen |

The one thing that both releases store is the term. Release 0.1 counts eras up from 0, and this one jumps to 64 or more. Until the upgrade
ends, clients are as unprotected as under 0.1, and the command says so. Kafka's consumers are told of no truncation, since the position of the
recovery was not stored. `FormatsTest.aRecoveryDuringAnUpgrade...` failed before.

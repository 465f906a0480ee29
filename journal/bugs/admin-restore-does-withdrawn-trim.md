# A restored cluster carries out a trim that the original withdrew and refused

**Fixed.** Found by an independent test of the operator's tools.

**How it showed.** A backup ran while `admin trim` was held up. The trim was then withdrawn, and the original kept its 90 messages. The restored cluster deleted them seconds after its start.

**Cause.** The request is a fact in the root's snapshot. Only the waiting command withdraws it, and none waits in a restored cluster.

**Fix.** A history that begins from a log which may lack entries withdraws the request. That covers restores, recoveries of voters and accepted rollbacks. A forced trim stays, since it cannot be refused. So does a request in a backup of release 0.4, which never withdrew one.

**Test.** `RestoredTrimTest` fails without the fix. Recoveries and rollbacks have no test of this.

**Cost.** A trim that was under way has to be asked for again.

**What failed.** Putting the withdrawal into a restored log's first entry made the root's package depend on retention's, and missed recoveries.

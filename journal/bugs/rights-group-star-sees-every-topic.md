# A user with `--group '*'` sees every topic's name, count and rate

**Fixed.** Found by an independent test of rights and quotas.

**How it showed.** A user with `--read 'shop.*' --group '*'` saw `payroll` and its total in `weft topics --rates`, `/metrics` and the page.

**Cause.** `UserPrincipal` added the groups that a user may use to those that it may watch, and watching all is the right to monitor.

**Fix.** Only `--watch '*'` gives `mayAll(WATCH)`. A user may still watch each group that it may use. The page also leaves out the names of a group's topics that the user may not see.

**Test.** `UsersApartTest.theRightToUseEveryGroupShowsNoTopic`.

**Cost.** A monitor that had only `--group '*'` needs `--watch '*'`.

# A restarted broker's `/ready` stays 503 while a small rack has no room for repair

**Open,** and it has no test in the project yet. Found by an independent test on real processes.

**How it showed.** With racks a, a, a and b, b came back to more than it could hold. Publishes succeeded, but a broker that then restarted with all its copies never became ready, and status did not say why. After a full restart all four nodes stayed so. Release 0.5 answers 200, so this is a regression.

**Cause.** The gate waits until no segment lacks a rack. Rack b still counts, since repair leaves room for publishers.

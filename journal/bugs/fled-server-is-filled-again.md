# Readers were sent back to a full server every ten seconds

**Fixed.** They stayed under a second behind, but never stopped moving.

**How it showed.** A seeded simulation test, `UnevenLinksTest`, with three brokers as heads.

**Cause.** Readers fled the weakest for its late echoes before they had lost ground for long. That only rested it, so the work was evened out onto it again.

**Fix.** A server that readers flee while frames queue on its link is measured, like any full one.

**Test.** The same, unchanged.

**Cost.** Advice then stays firm for five minutes.

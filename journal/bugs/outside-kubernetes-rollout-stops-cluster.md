# A Kubernetes rollout stopped a second node while one was down

**Found by** an independent test on the API server and controller of 1.34.3.

**How it showed.** With `weft-1` down, a new pod template made the controller delete `weft-3`. The root lost its majority, and waited for an operator.

**Cause.** With parallel pods, a rolling update does not look at lower ordinals, and it deletes without an eviction, so the disruption budget has no say.

**Fix.** The strategy is `OnDelete`, and `deploy/restart-pods` evicts the pods in turn. Ordered pods would not do, because a cold start needs every voter before any is ready.

**Test.** `test_no_restart_takes_a_second_pod` in `weft-testing/system/kubernetes.py`.

**Cost.** Applying the file no longer restarts anything. A pod counts as ready until Kubernetes has noticed its machine's loss.

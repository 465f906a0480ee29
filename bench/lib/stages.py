"""Reads how long each stage of an acknowledgement takes, from a local cluster's metrics."""
import time

from .cluster import Cluster, total

# Each stage's timer, and a pattern for its labels. The brokers time only a sample of their batches.
STAGES = {
    "store": ("weft_broker_wait", '.*stage="store"'),
    "sync": ("weft_store_sync", '.*use="batches"'),
    "order": ("weft_broker_wait", '.*stage="order"'),
    "commit": ("weft_root_commit", ""),
    "root-sync": ("weft_root_sync", ""),
}


class Timers:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.when, self.sums = time.monotonic(), self.read()

    def read(self) -> dict[str, list[float]]:
        pages = self.cluster.metrics()
        return {stage: [total(f"{timer}_seconds_{part}{labels}", pages) for part in ("sum", "count")]
                for stage, (timer, labels) in STAGES.items()}

    def since_last(self) -> str:
        """Each stage's mean in milliseconds, and how often it was timed in a second. It takes in the warm-up, and the next one's start."""
        began, before = self.when, self.sums
        self.when, self.sums = time.monotonic(), self.read()
        parts = []
        for stage in STAGES:
            seconds, count = (now - earlier for now, earlier in zip(self.sums[stage], before[stage]))
            parts.append(f"{stage} {1e3 * seconds / max(1, count):.2f}/{count / (self.when - began):.0f}")
        return ", ".join(parts)

"""The clients that use conditions, HTTP, kept topics, reads by key and quotas, all at once."""

from feature_log import PUBLISH_QUOTA, READ_QUOTA, TOPIC_QUOTA, TOPICS
from http_clients import HttpClient
from recording import Recording

ALL = ",".join(TOPICS)
PLAIN = [name for name, topic in TOPICS.items() if not topic.conditional]


class FeatureRecording(Recording):
    def start(self) -> None:
        for name, topic in TOPICS.items():
            self.background(self.attempt, "may", "topics", "create", name, *topic.options())
        metered = self.create_user("metered", "--publish=own-*", "--read=kept")
        self.attempt("may", "admin", "quota", f"metered-{self.base}", f"publish.rate={PUBLISH_QUOTA}",
                     f"read.rate={READ_QUOTA}", f"topics={TOPIC_QUOTA}")
        for thread in self.threads:
            thread.join()
        publish = "feature-publish:" + ",".join([*PLAIN, "compacted"])
        self.start_client("witness", (), f"{publish} follow:* follow:brief,sized,compacted consume:{ALL} consume:{ALL}")
        for host, topic in zip(self.hosts, ("kept", "compacted")):
            self.start_client("mixed", host, f"{publish} replay:{ALL} by-key:{ALL} lagging-group:{topic}" + " publish-if" * 4)
        self.start_client("metered", (), "feature-publish:own-0 replay:kept", metered)
        self.await_acknowledgement("at the start")
        self.await_acknowledgement("for the user with a quota", "metered")
        for counts in (False, True):
            self.background(HttpClient(self, "keyed", "writer").publish_with_keys, PLAIN, counts)
            self.background(HttpClient(self, "conditions", "writer").publish_if)
        self.background(HttpClient(self, "once", "writer").publish_once, PLAIN, 0.1)
        self.background(HttpClient(self, "metered", "writer", metered).publish_once, [f"own-{n}" for n in range(8)], 0.1)
        self.background(HttpClient(self, "reader", "reads").read)

    def start_newer(self) -> None:
        """All of its clients run from the start."""

    def read_at_end(self, end: int) -> None:
        self.start_client("last", (), f"read-all:{ALL}")

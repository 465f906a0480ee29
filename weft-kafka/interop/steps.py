"""Performs the steps of programs.py with librdkafka. Usage: steps.py SERVERS NAME"""
import os
import sys
import time

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

PATIENCE_S = 30
PARTITIONS = 3


class Client:
    def __init__(self, servers: str, name: str) -> None:
        self.name = name
        self.settings: dict[str, str | int | bool] = {"bootstrap.servers": servers, "log_level": 0}
        self.producers: list[Producer] = []
        self.members: list[Consumer] = []
        self.nobody = self.consumer("others").consumer_group_metadata()
        self.outdated = self.nobody

    def consumer(self, group: str) -> Consumer:
        return Consumer({**self.settings, "group.id": f"{self.name}-{group}", "enable.auto.commit": False, "heartbeat.interval.ms": 100})

    def perform(self, verb: str, *words: str) -> None:
        if verb == "open":
            self.producers.append(Producer({**self.settings, "transactional.id": self.name}))
            self.producers[-1].init_transactions(PATIENCE_S)
        elif verb == "begin":
            self.producers[-1].begin_transaction()
        elif verb == "commit":
            self.producers[-1].commit_transaction(PATIENCE_S)
        elif verb == "abort":
            if words:
                self.perform("flush")
            self.producers[-1].abort_transaction(PATIENCE_S)
        elif verb == "send":
            for value in words[1:]:
                self.producers[-1].produce(f"{self.name}-out", value.encode(), partition=-1 if words[0] == "any" else int(words[0]))
        elif verb == "flush":
            if self.producers[-1].flush(PATIENCE_S):
                raise TimeoutError("records are left")
        elif verb == "pause":
            time.sleep(int(words[0]) / 1000)
        elif verb in ("offset", "outdated"):
            group = {"members": self.members[0].consumer_group_metadata(), "others": self.nobody}.get(words[0], self.outdated)
            offset = TopicPartition(f"{self.name}-in", int(words[-2]), int(words[-1]))
            self.producers[-1].send_offsets_to_transaction([offset], group, PATIENCE_S)
        else:
            self.rebalance(verb == "join")

    def rebalance(self, joins: bool) -> None:
        if self.members:
            self.outdated = self.members[0].consumer_group_metadata()
        if joins:
            self.members.append(self.consumer("members"))
            self.members[-1].subscribe([f"{self.name}-in"])
        else:
            self.members.pop().close()
        deadline = time.monotonic() + PATIENCE_S
        while not all(shares := [len(member.assignment()) for member in self.members]) or sum(shares) != PARTITIONS:
            if time.monotonic() > deadline:
                raise TimeoutError(f"the members have {shares} partitions")
            for member in self.members:
                member.poll(0.02)


def main() -> None:
    client = Client(*sys.argv[1:])
    for line in sys.stdin:
        try:
            client.perform(*line.split())
            print("done", flush=True)
        except (KafkaException, TimeoutError) as failure:
            if not (isinstance(failure, KafkaException) and failure.args[0].txn_requires_abort()):
                print(failure, flush=True)
                break
            print("abortable", flush=True)
    os._exit(0)  # Fenced producers would wait for their transactions.


if __name__ == "__main__":
    main()

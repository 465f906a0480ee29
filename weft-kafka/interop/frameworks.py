"""Kafka's frameworks keep their state in compacted topics. Each check trims the whole log, and restarts one with nothing else."""
import json
import time
import urllib.request
from pathlib import Path

from harness import HERE, RELEASES, Cluster, Watched, expect, jars, wait_until


def java(*arguments: object) -> Watched:
    def parse(line: str) -> list[str]:
        print(line, end="", file=Watched.errors, flush=True)
        return [line.removeprefix("result ").strip()] if line.startswith("result ") else []

    return Watched(["java", "-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", jars(RELEASES["java-4"]) / "*",
                    *arguments], parse)


def properties(file: Path, settings: dict[str, object]) -> Path:
    file.write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
    return file


def send(cluster: Cluster, topic: str, *lines: str) -> None:
    cluster.ask("publish", "--topic", topic, "--key-separator", ":", input="".join(f"{line}\n" for line in lines))


def trim(cluster: Cluster) -> None:
    cluster.ask("admin", "trim", json.loads(cluster.ask("status", "--json"))["end"])


def expect_values(cluster: Cluster, topic: str, values: list[str]) -> None:
    wait_until(lambda: values[-1] in cluster.log(topic).values(), f"{values[-1]} in {topic}", step=lambda: time.sleep(2))
    got = list(cluster.log(topic).values())
    expect(got == values, f"{topic} has {got}")


def streams(cluster: Cluster) -> str:
    def expect_results(state: str, *wanted: str) -> list[str]:
        program = java(HERE / "Counts.java", cluster.brokers, cluster.folder / state)
        wait_until(lambda: set(wanted) <= set(program.records), f"the results {wanted}")
        program.stop()
        return program.records

    send(cluster, "users", "ann:oslo", "ann:rome")
    send(cluster, "orders", "ann:book")
    send(cluster, "clicks", *["ann:home"] * 100, "bob:home")
    expect_results("state", "count home 101", "window ann 100", "table ann home@rome", "join ann home+book")
    trim(cluster)
    send(cluster, "clicks", "ann:home")
    wanted = ["count home 102", "join ann home+book", "table ann home@rome", "window ann 101"]
    got = expect_results("empty-state", *wanted)
    expect(sorted(got) == wanted, f"after the restore it gave {got}")
    return "a count, a window and two joins went on from their changelogs in the archive"


def connect(cluster: Cluster) -> str:
    rest, source = f"http://127.0.0.1:{cluster.port + 83}", cluster.folder / "lines.txt"
    converter = "org.apache.kafka.connect.storage.StringConverter"
    worker = ["org.apache.kafka.connect.cli.ConnectDistributed", properties(cluster.folder / "connect.properties", {
        "bootstrap.servers": cluster.brokers, "group.id": "connect", "listeners": rest, "key.converter": converter,
        "value.converter": converter, **{f"{kind}.storage.topic": f"connect-{kind}" for kind in ("config", "offset", "status")}})]
    connector = {"connector.class": "FileStreamSource", "file": str(source), "topic": "lines"}

    def create() -> bool:
        try:
            return urllib.request.urlopen(urllib.request.Request(
                f"{rest}/connectors/lines/config", json.dumps(connector).encode(), {"Content-Type": "application/json"},
                method="PUT")).status < 300
        except OSError:
            return False

    source.write_text("a\nb\n")
    running = java(*worker)
    wait_until(create, "Connect to take the connector")
    expect_values(cluster, "lines", ["a", "b"])
    running.stop()
    trim(cluster)
    source.write_text("a\nb\nc\n")
    running = java(*worker)
    expect_values(cluster, "lines", ["c"])
    running.stop()
    return "a new worker found its connector and its offset in the archive"


def mirror(cluster: Cluster) -> str:
    target = Cluster(cluster.folder.with_name("target"), cluster.port + 4)
    maker = ["org.apache.kafka.connect.mirror.MirrorMaker", properties(cluster.folder / "mirror.properties", {
        "clusters": "A,B", "A.bootstrap.servers": cluster.brokers, "B.bootstrap.servers": target.brokers, "A->B.enabled": "true"})]
    values: list[str] = []
    try:
        target.command("up", *target.layout)
        cluster.ask("topics", "create", "prices", "--partitions", 1, "--set", "compact=true")
        for wave in range(2):
            values += [f"{wave}.{i}" for i in range(50)]
            send(cluster, "prices", *(f"{value}:{value}" for value in values[-50:]))
            trim(cluster)
            running = java(*maker)
            expect_values(target, "A.prices", values)
            running.stop()
            trim(target)
    finally:
        target.command("down")
    return "a compacted topic was mirrored out of the archive, and a restart repeated nothing"

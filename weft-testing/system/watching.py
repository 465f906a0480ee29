#!/usr/bin/env python3
"""Watches a secure cluster under load with a real Chromium and a real Prometheus, slows a node, kills one, and starts without it.

It needs chromium, chromedriver, prometheus and promtool on the PATH. WEFT_TEST_PORT is the first of ten ports to use.
With WEFT_SCREENSHOT=FILE it lets the charts fill, and saves a picture of the page.
"""
import base64
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import unittest
import urllib.parse
import urllib.request
from pathlib import Path

HOME = Path(__file__).resolve().parents[2]
RULES = HOME / "deploy/prometheus"
PORT = int(os.environ.get("WEFT_TEST_PORT", 7700))
SCREENSHOT = os.environ.get("WEFT_SCREENSHOT")
NODES, FAULTS = (5, 2) if SCREENSHOT else (3, 1)
ADDRESSES = [f"127.0.0.1:{PORT + i}" for i in range(NODES)]
MARKUP = '<img src=x onerror="window.injected=1"><b>\\n</b>'
PATIENCE_SECONDS = 120
LOOPBACK = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def call(url, body=None, method=None):
    data = None if body is None else json.dumps(body).encode()
    with LOOPBACK.open(urllib.request.Request(url, data, method=method), timeout=PATIENCE_SECONDS) as response:
        return json.load(response)


def eventually(what, observe, accept=bool):
    """Returns the first observation that is accepted. A server that does not listen yet is tried again."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while True:
        try:
            seen = observe()
            if accept(seen):
                return seen
        except OSError as failure:
            seen = failure
        if time.monotonic() > deadline:
            raise AssertionError(f"waited in vain for {what}; last saw {seen!r}")
        time.sleep(0.3)


class Browser:
    """The little of the WebDriver protocol that is needed here."""

    def __init__(self, driver, profile):
        flags = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
                 "--disable-component-update", "--disable-sync", "--hide-scrollbars", "--window-size=1280,985",
                 f"--user-data-dir={profile}"] + (["--no-sandbox"] if os.geteuid() == 0 else [])
        wanted = {"acceptInsecureCerts": True, "goog:loggingPrefs": {"browser": "SEVERE"},
                  "goog:chromeOptions": {"binary": shutil.which("chromium"), "args": flags}}
        eventually("chromedriver", lambda: call(f"{driver}/status"))
        session = call(f"{driver}/session", {"capabilities": {"alwaysMatch": wanted}})
        self.url = f"{driver}/session/{session['value']['sessionId']}"

    def ask(self, path, body=None):
        return call(f"{self.url}/{path}", body)["value"]

    def evaluate(self, expression):
        return self.ask("execute/sync", {"script": f"return {expression}", "args": []})

    def texts(self, selector):
        return self.evaluate(f"[...document.querySelectorAll('{selector}')].map(e => e.textContent)")

    def close(self):
        call(self.url, method="DELETE")


class WatchingTest(unittest.TestCase):
    def setUp(self):
        self.folder = Path(tempfile.mkdtemp())
        self.addCleanup(shutil.rmtree, self.folder)
        self.environment = {**os.environ, "WEFT_SERVER": ",".join(ADDRESSES), "WEFT_CA_FILE": str(self.folder / "ca.pem"),
                            "WEFT_TOKEN_FILE": str(self.folder / "admin.token")}
        self.addCleanup(self.weft, "cluster", "down", "--dir", self.folder)
        self.weft("cluster", "up", "--secure", "--dir", self.folder, "--port", PORT, "--nodes", NODES, "--faults", FAULTS,
                  "--set", "retention.bytes=256MiB", "--set", "lanes=1")
        self.token = self.weft("tokens", "create", "prometheus", "--watch", "*").strip()
        self.weft("groups", "reset", "billing" if SCREENSHOT else MARKUP, "--to", "end")
        self.start(HOME / "bin/weft", "bench", "--publishers", 100, "--rate", 50_000 if SCREENSHOT else 1000, "--size", 200,
                   "--batch", 16, "--topics", 2, "--readers", 2, "--read", "group", "--seconds", 900)
        self.start_prometheus()
        self.start("chromedriver", f"--port={PORT + 9}")
        self.browser = Browser(f"http://127.0.0.1:{PORT + 9}", self.folder / "profile")
        self.addCleanup(self.browser.close)

    def weft(self, *words):
        command = [str(word) for word in (HOME / "bin/weft", *words)]
        return subprocess.run(command, env=self.environment, check=True, stdout=subprocess.PIPE, text=True).stdout

    def start(self, *words):
        process = subprocess.Popen([str(word) for word in words], env=self.environment,
                                   stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)

    def start_prometheus(self):
        """With the shipped configuration, changed only in its targets and its pace."""
        (self.folder / "prometheus.token").write_text(self.token)
        shutil.copy(RULES / "alerts.yml", self.folder)
        shipped = (RULES / "prometheus.yml").read_text()
        config = self.folder / "prometheus.yml"
        config.write_text(re.sub(r"targets: .*", f"targets: {ADDRESSES}", shipped).replace("15s", "2s"))
        subprocess.run(["promtool", "check", "config", config], check=True)
        subprocess.run(["promtool", "test", "rules", RULES / "alerts-test.yml"], check=True)
        self.start("prometheus", f"--config.file={config}", f"--storage.tsdb.path={self.folder / 'tsdb'}",
                   f"--web.listen-address=127.0.0.1:{PORT + 8}")

    def query(self, expression):
        url = f"http://127.0.0.1:{PORT + 8}/api/v1/query?" + urllib.parse.urlencode({"query": expression})
        return call(url)["data"]["result"]

    def await_series(self, expression):
        return eventually(expression, lambda: self.query(expression))

    def test_page_and_metrics_follow_the_cluster(self):
        self.browser.ask("url", {"url": f"https://viewer:{self.token}@{ADDRESSES[0]}/"})
        self.check_live_page()
        self.check_scrapes()
        if SCREENSHOT:
            time.sleep(50)
        else:
            self.check_markup_stays_text()
        self.assertEqual(self.browser.ask("se/log", {"type": "browser"}), [])

        nodes = json.loads(self.weft("cluster", "nodes", "--dir", self.folder, "--json"))
        if not SCREENSHOT:
            self.check_starved_node(nodes[1])
        os.kill(nodes[2]["pid"], signal.SIGKILL)
        wanted = ["down" if node["id"] == 3 else "up" for node in nodes]
        eventually("the killed node", lambda: self.browser.texts("#nodes .badge"), wanted.__eq__)
        eventually("a degraded cluster", lambda: self.browser.texts("#state"), ["degraded"].__eq__)
        self.await_series(f'ALERTS{{alertname="WeftNodeDown", instance="{ADDRESSES[2]}"}}')
        self.await_series("weft_cluster_nodes_down == 1")
        if SCREENSHOT:
            time.sleep(15)
            Path(SCREENSHOT).write_bytes(base64.b64decode(self.browser.ask("screenshot")))

        os.kill(nodes[0]["pid"], signal.SIGKILL)
        eventually("the page to miss its node", lambda: self.browser.texts("#state"), ["no answer"].__eq__)
        if not SCREENSHOT:
            self.check_cold_start()

    def check_starved_node(self, node: dict) -> None:
        def observe() -> list[str]:
            for _ in range(20):
                os.kill(node["pid"], signal.SIGSTOP)
                time.sleep(0.12)
                os.kill(node["pid"], signal.SIGCONT)
                time.sleep(0.02)
            return self.browser.texts("#state, #notice")

        words = f"Node {node['id']} is slow in the stage network"
        eventually("a slow node", observe, lambda seen: seen[0] == "slow" and words in seen[1])
        self.await_series(f'ALERTS{{alertname="WeftNodeSlow", node="{node["id"]}", stage="network"}}')
        eventually("its end", lambda: self.browser.texts("#state"), ["healthy"].__eq__)

    def check_cold_start(self) -> None:
        """No token can be checked while node 1 waits for node 3."""
        self.start(HOME / "bin/weft", "node", "--config", self.folder / "node-1.conf")
        self.await_series('ALERTS{alertname="WeftColdStartWaits"}')
        del self.environment["WEFT_TOKEN_FILE"]
        self.weft("admin", "start-without", 3, "--tls-cert", self.folder / "node-1.pem", "--tls-key", self.folder / "node-1.key")
        self.await_series("sum(weft_cluster_ready) == 2 and max(weft_root_missing_voters) == 0")

    def check_live_page(self):
        eventually("all nodes", lambda: self.browser.texts("#nodes .badge"), (["up"] * NODES).__eq__)
        self.assertEqual(len(self.browser.texts("#shards tbody tr")), 4)
        eventually("figures above 0 in every chart", lambda: self.browser.texts(".legend b"),
                   lambda figures: len(figures) == 5 and all(re.search("[1-9]", figure) for figure in figures))
        self.assertGreaterEqual(len(self.browser.texts(".trace")), 5)
        origins = self.browser.evaluate("performance.getEntriesByType('resource').map(e => new URL(e.name).host)")
        self.assertEqual(set(origins), {ADDRESSES[0]})

    def check_markup_stays_text(self):
        eventually("the group's name", lambda: self.browser.texts("#groups td"), lambda cells: MARKUP in cells)
        self.assertEqual(self.browser.texts("#groups td *"), [])
        self.assertIsNone(self.browser.evaluate("window.injected"))
        eventually("the group's lag", lambda: [row["metric"]["group"] for row in self.query("weft_group_lag > 0")],
                   lambda groups: MARKUP in groups)

    def check_scrapes(self):
        """Every query of the dashboard has data, and every metric that an alert or the manual names exists."""
        self.await_series(f"sum(up) == {NODES}")
        for panel in json.loads((HOME / "deploy/grafana-dashboard.json").read_text())["panels"]:
            for target in panel["targets"]:
                self.await_series(target["expr"].replace("$job", "weft").replace("$__rate_interval", "30s"))
        named = (RULES / "alerts.yml").read_text() + (HOME / "docs/monitoring.md").read_text()
        for name in sorted(set(re.findall(r"weft_\w+", named)) - {"weft_cluster_slow_stage_seconds"}):
            self.await_series(f"{name} or {name}_bucket")


if __name__ == "__main__":
    unittest.main()

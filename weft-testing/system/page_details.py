"""The web page's dialogs for a group and a topic, in a real browser and under two users' rights."""

import http.server
import os
import shutil
import subprocess
import tempfile
import threading
import unittest
import urllib.parse
from pathlib import Path

from watching import ADDRESSES, HOME, MARKUP, PORT, Browser, eventually


class PageDetailsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(tempfile.mkdtemp())
        self.addCleanup(shutil.rmtree, self.folder)
        self.environment = {**os.environ, "WEFT_SERVER": ADDRESSES[0], "WEFT_CA_FILE": str(self.folder / "ca.pem"),
                            "WEFT_TOKEN_FILE": str(self.folder / "admin.token")}
        self.addCleanup(self.weft, "cluster", "down", "--dir", self.folder)
        self.weft("cluster", "up", "--secure", "--dir", self.folder, "--port", PORT, "--nodes", 1, "--faults", 0)
        self.start("chromedriver", f"--port={PORT + 9}")
        # More than a pipe holds, so the member hangs.
        self.weft("publish", "--topic", "jobs", given=f"{MARKUP}\n" + "".join(f"job-{i:0200}\n" for i in range(2000)))
        self.start(HOME / "bin/weft", "read", "--topic", "jobs", "--group", MARKUP, "--name", MARKUP, "--follow")
        self.browser = Browser(f"http://127.0.0.1:{PORT + 9}", self.folder / "profile")
        self.addCleanup(self.browser.close)

    def weft(self, *words: object, given: str = "") -> str:
        command = [str(word) for word in (HOME / "bin/weft", *words)]
        return subprocess.run(command, env=self.environment, check=True, input=given, stdout=subprocess.PIPE, text=True).stdout

    def start(self, *words: object) -> None:
        process = subprocess.Popen([str(word) for word in words], env=self.environment,
                                   stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self.addCleanup(process.communicate)
        self.addCleanup(process.kill)

    def visit(self, user: str, *rights: str) -> None:
        token = self.weft("tokens", "create", user, *rights).strip()
        self.browser.ask("url", {"url": f"https://{user}:{token}@{ADDRESSES[0]}/"})

    def click(self, selector: str) -> None:
        eventually(selector, lambda: self.browser.texts(selector))
        self.browser.evaluate(f"document.querySelector('{selector}').click()")

    def cells(self) -> list[str]:
        return self.browser.texts("#detail td")

    def status(self, path: str, options: str = "{}") -> object:
        return self.browser.evaluate(f"fetch(location.origin + '{path}', {options}).then(answer => answer.status)")

    def serve_another_site(self) -> str:
        """It has only a page of errors."""
        site = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 8), http.server.BaseHTTPRequestHandler)
        threading.Thread(target=site.serve_forever, daemon=True).start()
        self.addCleanup(site.server_close)
        self.addCleanup(site.shutdown)
        return f"http://localhost:{PORT + 8}/"

    def test_a_stuck_group_and_a_topic_are_shown_as_text_to_those_who_may(self) -> None:
        self.visit("reader", "--watch", "*", "--read", "jobs", "--publish", "jobs")
        eventually("the reason", lambda: self.browser.texts("#lateness"), lambda seen: "has not polled" in seen[0])
        self.click("#groups tbody tr")
        eventually("the member and its message", self.cells, lambda cells: cells.count(MARKUP) == 2)
        self.click("#topics tbody tr")
        eventually("the first page", self.cells, lambda cells: len(cells) == 100 and cells[4] == MARKUP)
        self.assertEqual(self.browser.texts("#detail td *, #detail h2 *, #lateness *"), [])
        self.click("#next")
        eventually("the second page", self.cells, lambda cells: cells[:1] == ["20"])
        self.browser.evaluate("document.querySelector('#detail input').value = 1995")
        self.click("#detail-body form button")
        eventually("the last page", self.cells, lambda cells: cells[:1] == ["1995"] and len(cells) == 30)
        self.assertIsNone(self.browser.evaluate("window.injected"))
        self.assertEqual(self.browser.ask("se/log", {"type": "browser"}), [])
        self.assertEqual(self.status("/v1/messages?count=1"), 200)
        self.assertEqual(self.status("/v1/messages?topic=jobs", "{method: 'POST', body: '{}'}"), 403)

        # The browser holds the sign-in, and lends it to a link on another site.
        self.browser.ask("url", {"url": self.serve_another_site()})
        self.browser.evaluate(f"location.href = 'https://{ADDRESSES[0]}/v1/messages?count=1'")
        eventually("the refusal of a foreign page", lambda: self.browser.texts("body"), lambda seen: "web pages may not" in "".join(seen))

        self.visit("watcher", "--watch", "*")
        eventually("the reason", lambda: self.browser.texts("#lateness"), lambda seen: "has not polled" in seen[0])
        self.click("#groups tbody tr")
        eventually("a refusal", lambda: self.browser.texts("#detail-body"), lambda seen: "Not shown" in seen[0] and "Host" in seen[0])
        self.assertEqual(self.cells()[1:3], [MARKUP, "127.0.0.1"])
        self.assertEqual(self.cells().count(MARKUP), 1)
        self.assertIn("Its oldest unread message is at 0,", self.browser.texts("#detail-body")[0])
        self.click("#topics tbody tr")
        eventually("a refusal", lambda: self.browser.texts("#detail-body"), lambda seen: "lack the right --read jobs" in seen[0])

        self.visit("other", "--watch", "own")
        self.assertEqual(self.status("/group?name=" + urllib.parse.quote(MARKUP, safe="")), 403)


if __name__ == "__main__":
    unittest.main()

"""The web page's dialog for a group, in a real browser."""

import os
import shutil
import subprocess
import tempfile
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

    def test_a_stuck_group_is_shown_as_text_to_those_who_may_watch_it(self) -> None:
        self.visit("watcher", "--watch", "*")
        eventually("the reason", lambda: self.browser.texts("#lateness"), lambda seen: "has not polled" in seen[0])
        self.click("#groups tbody tr")
        eventually("the member", self.cells, lambda cells: cells[1:3] == [MARKUP, "127.0.0.1"])
        self.assertIn("Its oldest unread message is at 0,", self.browser.texts("#detail-body")[0])
        self.assertEqual(self.browser.texts("#detail td *, #detail h2 *, #lateness *"), [])
        self.assertIsNone(self.browser.evaluate("window.injected"))
        self.assertEqual(self.browser.ask("se/log", {"type": "browser"}), [])

        self.visit("other", "--watch", "own")
        path = "/group?name=" + urllib.parse.quote(MARKUP, safe="")
        self.assertEqual(self.browser.evaluate(f"fetch(location.origin + '{path}').then(answer => answer.status)"), 403)


if __name__ == "__main__":
    unittest.main()

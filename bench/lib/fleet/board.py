"""How machines keep in step: they hand in files to the reporter, and wait for its notices.

A notice holds a time or a node's id, never anything to run: what a machine does is fixed by its own flags.
"""
import contextlib
import http.client
import json
import re
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

POLL_S = 15
# How long a machine looks for a reporter that has not started yet, or that it is cut off from.
PATIENCE_S = 600


class Board(ThreadingHTTPServer):
    """The reporter's side. Files go into a folder as PLACE.KIND."""
    request_queue_size = 4096

    def __init__(self, plan, folder):
        super().__init__((plan.listen, plan.port), Handler)
        self.name, self.folder = plan.name, folder
        self.notices, self.handed_in = {}, {}
        self.posted, self.arrived = threading.Condition(), threading.Condition()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def post(self, notice, value):
        with self.posted:
            self.notices[notice] = value
            self.posted.notify_all()
        return value

    def files(self, kind, places, patience_s):
        """By place. It leaves out those that have not come after this long."""
        with self.arrived:
            came = self.handed_in.setdefault(kind, set())
            self.arrived.wait_for(lambda: came.issuperset(places), patience_s)
            return {place: self.folder / f"{place}.{kind}" for place in sorted(came)}

    def values(self, kind, places, patience_s):
        """The same for JSON, without the nulls of machines that failed."""
        values = {place: json.loads(file.read_bytes()) for place, file in self.files(kind, places, patience_s).items()}
        return {place: value for place, value in values.items() if value is not None}

    def handle_error(self, *_):
        """A machine that went away is reported as missing."""


class Handler(BaseHTTPRequestHandler):
    def do_PUT(self):
        board, left = self.server, int(self.headers["Content-Length"])
        run, place, kind = re.fullmatch(r"/(.+)/(\d+)/([\w-]+)", self.path).groups()
        if run != board.name:
            return self.answer(404)
        with open(board.folder / f"{place}.{kind}", "wb") as file:
            while left and (piece := self.rfile.read(min(left, 1 << 20))):
                left -= file.write(piece)
        if not left:
            with board.arrived:
                board.handed_in.setdefault(kind, set()).add(int(place))
                board.arrived.notify_all()
            self.answer(200)

    def do_GET(self):
        board, (_, run, notice) = self.server, self.path.split("/")
        if run != board.name:
            return self.answer(404)
        with board.posted:
            known = board.posted.wait_for(lambda: notice in board.notices or "end" in board.notices, POLL_S)
        self.answer(200 if known else 202, board.notices.get(notice))

    def answer(self, status, value=None):
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(value).encode())

    def log_message(self, *_):
        pass


class Link:
    """The other machines' side."""

    def __init__(self, plan):
        self.plan = plan
        self.met = False

    def hand_in(self, kind, value):
        self.hand_in_bytes(kind, json.dumps(value).encode())

    def hand_in_bytes(self, kind, body):
        self.call("PUT", f"{self.plan.index}/{kind}", body)

    def wait_for(self, notice):
        """Its value, or None if the run ended without it."""
        return self.call("GET", notice)

    def call(self, method, path, body=None):
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            try:
                with contextlib.closing(http.client.HTTPConnection(self.plan.hosts[0], self.plan.port, 2 * POLL_S)) as link:
                    link.request(method, f"/{self.plan.name}/{path}", body)
                    answer = link.getresponse()
                    status, value = answer.status, answer.read()
            except ConnectionRefusedError:
                status = 404
            except (OSError, http.client.HTTPException):
                status = None
            if status == 200:
                self.met = True
                return json.loads(value)
            if status == 404 and self.met:
                return None
            if status == 202:
                deadline = time.monotonic() + PATIENCE_S
            else:
                time.sleep(0.3)
        raise TimeoutError(f"the reporter at {self.plan.address(0)} does not answer for the run {self.plan.name}")


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))

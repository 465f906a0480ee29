#!/usr/bin/env python3
"""Proves the checker: a correct record passes, and each planted violation is caught by its rule."""

import re
import sys
from pathlib import Path

from checker import Checker, History, kafka_hash

# Times are in seconds here. The log is: a0 a1 a3 n0 n1 m0 f0 f1. Only a2 and n2 stay out of it.
CORRECT = {
    "run": """{"kind": "run", "group_expiry_s": 30, "base": 0}
        attempt 50 may 0 describe
        attempt 51 may-not 1 reset
        trim 55 1
        trim-done 56 1
        bounds 61 60 1 8
        finished 70 8""",
    "a": """{"kind": "publisher", "timeout_ms": 2000}
        send 1 a0 t/x/1 5 0
        send 1 a1 t/y/2 5 0
        ack 2 a0 0
        ack 2 a1 1
        send 3 a2 t/x/3 5 2
        send 4 a3 t/x/4 5 3
        lost 6 a2 UNAVAILABLE
        ack 7 a3 2
        closed 8""",
    "n": """{"kind": "publisher", "name": "n", "stops": true}
        opening 9
        opened 10 0
        send 11 n0 u/x/5 5 0
        ack 12 n0 3
        send 13 n1 u/y/6 5 1
        send 17 n2 u/y/7 5 2
        unknown 18 n1 FENCED
        unknown 18 n2 FENCED""",
    "m": """{"kind": "publisher", "name": "n", "stops": true}
        opening 15
        unconfirmed 16 1 1 4
        opened 16 2
        send 17 m0 t/y/8 5 0
        ack 19 m0 5
        exit 20 0""",
    "file": """{"kind": "file"}
        send 21 f0 u/-/9 - 0
        send 22 f1 u/-/10 - 1
        closed 23""",
    "tail": f"""{{"kind": "reader"}}
        start 0 0
        message 8 0 a0 t/x/1 5 {kafka_hash("x")}
        message 8 1 a1 t/y/2 5 -
        message 8 2 a3 t/x/4 5 -
        at 8 3
        bounds 14 13 0 4""",
    "share": """{"kind": "reader", "topics": ["t"], "share": 0}
        start 0 0
        message 30 0 a0 t/x/1 5 -
        message 30 2 a3 t/x/4 5 -
        at 30 8""",
    "other": """{"kind": "reader", "topics": ["t"], "share": 1}
        start 0 0
        message 30 1 a1 t/y/2 5 -
        message 30 5 m0 t/y/8 5 -
        at 30 8""",
    "final": """{"kind": "reader", "final": true}
        start 62 1
        message 63 1 a1 t/y/2 5 -
        message 63 2 a3 t/x/4 5 -
        message 63 3 n0 u/x/5 5 -
        message 63 4 n1 u/y/6 5 -
        message 63 5 m0 t/y/8 5 -
        message 63 6 f0 u/-/9 7 -
        message 63 7 f1 u/-/10 7 -
        at 63 8""",
    "search": """{"kind": "search"}
        found 20 19000000000 t 0 1 5 1 1
        found 21 20000000000 t 0 1 6 0 -1""",
    "idle": """{"kind": "idle-group"}
        commit 10 7
        kept 39 7
        kept 41 -1""",
    "g": """{"kind": "member", "group": "g", "by_key": true, "topics": ["t"]}
        opening 30
        poll 31
        message 31 0 a0 t/x/1 5 -
        message 31 1 a1 t/y/2 5 -
        commit 32
        committed 33
        poll 34
        message 34 2 a3 t/x/4 5 -
        commit 45
        error 46 commit FENCED""",
    "h": """{"kind": "member", "group": "g", "by_key": true, "topics": ["t"]}
        opening 40
        poll 41
        message 41 2 a3 t/x/4 5 -
        message 41 5 m0 t/y/8 5 -
        commit 42
        committed 43""",
}

# The rule that must catch it, and the edits: (history, old text, new text).
PLANTED = [
    ("reassigned", ("a", "ack 7 a3 2", "ack 7 a3 3")),
    ("reassigned", ("tail", "2 a3 t/x/4", "2 a2 t/x/3")),
    ("duplicate", ("final", "at 63 8", "message 63 8 a1 t/y/2 5 -\nat 63 9")),
    ("invented", ("final", "7 f1", "7 f9")),
    ("content", ("final", "t/y/2", "t/y/3")),
    ("content", ("final", "t/y/2 5", "t/y/2 6")),
    ("routing", ("tail", str(kafka_hash("x")), "1")),
    ("reader", ("final", "message 63 5 m0 t/y/8 5 -\n", "")),
    ("reader", ("tail", "at 8 3", "message 8 2 a3 t/x/4 5 -\nat 8 3")),
    ("reader", ("share", "message 30 2 a3 t/x/4 5 -\n", "")),
    ("reader", ("share", "at 30", "message 30 3 n0 u/x/5 5 -\nat 30")),
    ("reader", ("tail", '"reader"', '"reader", "partition": [0, 1000]')),
    ("share", ("share", "at 30", "message 30 5 m0 t/y/8 5 -\nat 30")),
    ("search", ("search", "5 1 1", "5 1 2")),
    ("search", ("search", "5 1 1", "5 1 -1")),
    ("search", ("search", "6 0 -1", "6 0 2")),
    ("hole", ("final", "message 63 6 f0 u/-/9 7 -\n", "")),
    ("incomplete", ("m", "m0 5", "m0 9")),
    ("incomplete", ("run", "finished 70 8", "healthy 70")),
    ("incomplete", ("final", "start 62", "start 58")),
    ("real-time", ("n", "send 11 n0", "send 20 n0"), ("n", "ack 12", "ack 21")),
    ("stale-end", ("tail", "14 13 0 4", "14 13 0 3")),
    ("early-end", ("tail", "14 13 0 4", "14 13 0 6")),
    ("stale-start", ("run", "61 60 1 8", "61 60 0 8")),
    ("early-trim", ("run", "61 60 1 8", "61 60 2 8")),
    ("early-trim", ("run", "61 60 1 8", "61 60 2 8"), ("run", "0}", '0, "retention_s": 100}')),
    ("lost-appears", ("n", "unknown 18 n1", "lost 18 n1")),
    ("outcome-order", ("a", "lost 6 a2 UNAVAILABLE\nack 7 a3 2", "ack 7 a3 2\nlost 7 a2 UNAVAILABLE")),
    ("outcome-order", ("a", "closed", "lost 7 a3 UNAVAILABLE\nclosed")),
    ("no-outcome", ("a", "ack 7 a3 2\n", "")),
    ("exit-status", ("m", "exit 20 0", "exit 20 1")),
    ("rights", ("m", '"stops"', '"forbidden"')),
    ("rights", ("run", "may-not 1", "may-not 0")),
    ("rights", ("run", "may 0", "may 1")),
    ("after-loss", ("a", "2000}", '2000, "stops": true}')),
    ("after-unknown", ("a", "lost 6", "unknown 6")),
    ("silent-gap", ("a", "lost 6 a2 UNAVAILABLE\n", "")),
    ("early-loss", ("a", "lost 6", "lost 4")),
    ("early-loss", ("a", "lost 6 a2 UNAVAILABLE\nack 7 a3 2\nclosed 8", ""), ("a", "2000", "30000")),
    ("send-order", ("final", "6 f0 u/-/9", "6 f1 u/-/10"), ("final", "7 f1 u/-/10", "7 f0 u/-/9")),
    ("batch", ("a", "t/x/4 5 3", "t/x/4 5 2")),
    ("resume", ("m", "opened 16 2", "opened 16 1")),
    ("resume", ("m", "opened 16 2", "opened 16 3")),
    ("resume", ("file", "closed", "send 22 f2 u/-/11 - 2\nclosed")),
    ("fence", ("final", "at 63 8", "message 63 8 n2 u/y/7 5 -\nat 63 9")),
    ("unconfirmed", ("m", "16 1 1 4", "16 1 1 3")),
    ("unconfirmed", ("m", "unconfirmed 16 1 1 4\n", "")),
    ("group-skip", ("h", "message 41 5 m0 t/y/8 5 -\n", "")),
    ("group-skip", ("g", "commit 32\ncommitted 33\n", "")),
    ("group-filter", ("h", "commit 42", "message 41 3 n0 u/x/5 5 -\ncommit 42")),
    ("group-rewind", ("h", "poll 41", "poll 41\nmessage 41 0 a0 t/x/1 5 -\npoll 41")),
    ("stale-commit", ("g", "error 46 commit FENCED", "committed 46")),
    ("error", ("g", "commit FENCED", "commit INVALID")),
    ("early-expiry", ("idle", "39 7", "39 -1")),
    ("early-expiry", ("idle", "41 -1", "41 6")),
    ("early-expiry", ("run", '"group_expiry_s": 30, ', "")),
    ("stuck", ("run", "finished", "stuck 69 a reader\nfinished")),
    ("crash", ("run", "finished", "crash 69 node 1\nfinished")),
]


def violations(edits, renamed=None):
    texts = {name: re.sub(r"\n +", "\n", text) + "\n" for name, text in CORRECT.items()}
    for name, old, new in edits:
        assert texts[name].count(old) == 1, (name, old)
        texts[name] = texts[name].replace(old, new).replace("\n\n", "\n")
    histories = []
    for name, text in texts.items():
        text = re.sub(r"(?m)^(bounds \d+) (\d+)", r"\1 \g<2>000000000", text)
        histories.append(History((renamed or {}).get(name, name), re.sub(r"(?m)^([a-z-]+ \d+)", r"\g<1>000000000", text)))
    return Checker(histories).check().violations


def main():
    assert kafka_hash("foobar") == -790332482 & 0x7FFFFFFF  # What Kafka's Utils.murmur2 gives.
    assert not violations([]), violations([])
    for rule, *edits in PLANTED:
        assert rule in violations(edits), f"{rule} missed {edits}: {dict(violations(edits))}"
    kafka = {"a": "a-kafka-producer"}
    swapped = [("a", "ack 2 a0 0\nack 2 a1 1", "ack 2 a1 1\nack 2 a0 0")]
    assert "outcome-order" in violations(swapped) and not violations(swapped, kafka)
    around_a_loss = [("a", "ack 2 a1 1", "ack 2 a3 2"), ("a", "ack 7 a3 2", "ack 7 a1 1")]
    assert "outcome-order" in violations(around_a_loss, kafka), "a success overtook a loss"
    for rule, *edits in PLANTED:
        assert rule in violations(edits, kafka), f"{rule} missed {edits} from Kafka's producer"
    rules = set(re.findall(r'fail\("([a-z-]+)"', Path(__file__).with_name("checker.py").read_text()))
    assert not (unproved := rules - {rule for rule, *_ in PLANTED}), f"nothing planted for {unproved}"
    print(f"The checker passes a correct record, and catches all {len(PLANTED)} planted violations.")


if __name__ == "__main__":
    sys.exit(main())

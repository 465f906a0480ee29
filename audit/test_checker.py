#!/usr/bin/env python3
"""Proves the checker: a correct record passes, and each planted violation is caught by its rule."""

import re
import sys
from pathlib import Path

from checker import Checker
from histories import History, kafka_hash
from offsets import Numbering

# Times are in seconds here. The log is: a0 a1 a3 n0 n1 m0 f0 f1. Only a2 and n2 stay out of it.
CORRECT = {
    "run": """{"kind": "run", "group_expiry_s": 30, "base": 0}
        attempt 50 may 0 describe
        attempt 51 may-not 1 reset no right to group g
        other-input 51 1 Nothing was published
        newer 0
        healthy 52 history=h topics.max=5
        set 53 topics.max=6
        healthy 54 history=h topics.max=6
        backup 20 13000000000
        trim 55 1
        trim-done 56 1
        trim-told 56 55000000000 1 t 0 1
        probed 57 1 cut-off 503 200
        probed 58 1 healed 200 200
        bounds 61 60 1 8
        finished 70 8
        given-up 80 2 8
        recovered 81 i 1 8
        restored 90 j 0 4""",
    "survivor": """{"kind": "survivor"}
        outlived 82 poll OTHER_HISTORY""",
    "kafka-survivor": """{"kind": "kafka-survivor"}
        carried 82 8 WENT_ON COMMITTED
        carried 91 5 TRUNCATED REFUSED""",
    "restarts": """{"kind": "restarts"}
        restart 58 none t 0 1 0 -1
        restart 58 none t 0 1 1 1
        restart 59 latest t 0 1 0 6
        restart 59 latest t 0 1 3 5""",
    "late": """{"kind": "member", "group": "late", "by_key": true, "topics": ["t"]}
        opening 57
        poll 58
        message 58 1 a1 t/y/2 5 -
        message 58 2 a3 t/x/4 5 -
        message 58 5 m0 t/y/8 5 -""",
    "recovered": """{"kind": "reader", "style": "recovered"}
        start 82 1
        message 83 1 a1 t/y/2 5 -
        at 83 8""",
    "picky": """{"kind": "publisher", "timeout_ms": 2000}
        send 1 p0 refused/x/1 5 0
        send 1 p1 t/x/1 5 1
        lost 2 p0 DENIED
        lost 4 p1 UNAVAILABLE""",
    "lag": """{"kind": "lag"}
        lag 25 24000000000 t 2 2 true
        lag 25 24000000000 t 2 9 false""",
    "c-kafka-consumer": """{"kind": "reader", "topics": ["t"], "partition": [0, 1]}
        seek 57 0
        trimmed 58 1 0
        message 59 1 a1 t/y/2 5 -
        at 59 2
        seek 59 1
        message 59 1 a1 t/y/2 5 -
        at 59 2""",
    "d-kafka-consumer": """{"kind": "reader", "topics": ["t"], "partition": [0, 1]}
        seek 30 t:0:1@2
        numbered 31 t:0:1 2 2
        message 31 2 a3 t/x/4 5 -
        at 31 t:0:1@3
        numbered 32 t:0:1 3 5
        message 32 5 m0 t/y/8 5 -
        at 32 t:0:1@4""",
    "d-kafka-search": """{"kind": "search"}
        found 20 19000000000 t 0 1 5 t:0:1=0
        edges 21 20000000000 t 0 1 t:0:1@1 t:0:1@4""",
    "chooser": """{"kind": "member", "group": "c", "by_key": true, "topics": ["t"]}
        opening 30
        poll 31
        assigned 31 1 2
        message 31 0 a0 t/x/1 5 -
        message 31 1 a1 t/y/2 5 -
        slots 31 1 2
        commit 32 1
        poll 33
        taken 33 1
        commit 33
        error 33 commit FENCED
        gone 33""",
    "heir": """{"kind": "member", "group": "c", "by_key": true, "topics": ["t"]}
        opening 31
        poll 32
        assigned 32 1 2
        message 33 2 a3 t/x/4 5 -
        message 33 1 a1 t/y/2 5 -
        message 33 5 m0 t/y/8 5 -
        poll 35
        revoked 35 2
        commit 35
        committed 36
        gone 36""",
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
    "final": """{"kind": "reader", "style": "final"}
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
        found 20 19000000000 t 0 1 5 0
        found 21 20000000000 t 0 1 6 -1
        edges 21 20000000000 t 0 1 1 6""",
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

REPEATING = [("a", "2000}", '2000, "repeats": true}')]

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
    ("search", ("search", "1 5 0", "1 5 2")),
    ("search", ("search", "1 5 0", "1 5 -1")),
    ("search", ("search", "6 -1", "6 2")),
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
    ("rights", ("run", "no right to group g", "no answer")),
    ("resume", ("run", "other-input 51 1", "other-input 51 0")),
    ("resume", ("run", "Nothing was published", "no answer")),
    ("refusal", ("picky", "lost 4 p1 UNAVAILABLE", "lost 2 p1 DENIED")),
    ("refusal", ("m", "m0 t/y/8", "m0 refused/y/8")),
    ("early-loss", ("picky", "lost 4", "lost 2")),
    ("settings", ("run", "54 history=h topics.max=6", "54 history=h topics.max=5")),
    ("settings", ("run", "set 53 topics.max=6\n", "")),
    ("settings", ("run", "54 history=h", "54 history=g")),
    ("history", ("run", "recovered 81 i", "recovered 81 h")),
    ("history", ("run", "restored 90 j", "restored 90 i")),
    ("history", ("survivor", "OTHER_HISTORY", "SUCCESS")),
    ("backup", ("run", "j 0 4", "j 0 3")),
    ("backup", ("run", "j 0 4", "j 2 4")),
    ("reader", ("run", "given-up 80 2 8", "given-up 80 2 7")),
    ("lag", ("lag", "2 2 true", "2 1 true")),
    ("lag", ("lag", "2 2 true", "2 6 true")),
    ("lag", ("lag", "2 9 false", "2 0 false")),
    ("edges", ("search", "1 1 6", "1 2 6")),
    ("edges", ("search", "1 1 6", "1 1 5")),
    ("edges", ("search", "1 1 6", "1 1 9")),
    ("offset", ("d-kafka-consumer", "t:0:1 3 5", "t:0:1 5 5")),
    ("offset", ("d-kafka-consumer", "t:0:1 3 5", "t:0:1 2 5")),
    ("offset", ("d-kafka-consumer", "at 32", "numbered 32 t:0:1 4 5\nat 32")),
    ("offset", ("d-kafka-search", "@4", "@6")),
    ("offset", ("d-kafka-search", "@4", "@4\nedges 8 7000000000 t 0 1 t:0:1@0 t:0:1@3")),
    ("offset", ("d-kafka-search", "=0", "=7")),
    ("search", ("d-kafka-search", "=0", "=3")),
    ("edges", ("d-kafka-search", "@4", "@3")),
    ("reader", ("d-kafka-consumer", "seek 30 t:0:1@2", "seek 30 t:0:1@1")),
    ("false-reset", ("c-kafka-consumer", "58 1 0", "58 1 1")),
    ("reader", ("c-kafka-consumer", "seek 59 1\nmessage 59 1 a1 t/y/2 5 -", "seek 59 1")),
    ("reader", ("c-kafka-consumer", "trimmed 58 1 0\n", "")),
    ("false-reset", ("restarts", "0 1 1 1", "0 1 1 -1")),
    ("untold-loss", ("restarts", "0 1 0 -1", "0 1 0 1")),
    ("reset-skip", ("restarts", "0 1 3 5", "0 1 1 6")),
    ("history", ("kafka-survivor", "TRUNCATED", "WENT_ON")),
    ("history", ("kafka-survivor", "REFUSED", "COMMITTED")),
    ("history", ("kafka-survivor", "WENT_ON", "TRUNCATED")),
    ("trim-warning", ("run", "1 t 0 1", "1 t 0 none")),
    ("trim-warning", ("run", "1 t 0 1", "1 t 0 2")),
    ("probe", ("run", "cut-off 503", "cut-off 200")),
    ("probe", ("run", "healed 200", "healed 503")),
    ("group-skip", ("late", "message 58 1 a1 t/y/2 5 -\n", "")),
    ("group-skip", ("late", "opening 57\npoll 58", "opening 5\npoll 6")),
    ("stale-commit", ("late", "m0 t/y/8 5 -", "m0 t/y/8 5 -\ncommitted 59\npoll 59\nmessage 59 5 m0 t/y/8 5 -\ncommitted 60")),
    ("late-retry", *REPEATING, ("final", "at 63 8", "message 63 8 a1 t/y/2 5 -\nat 63 9")),
    ("listener", ("chooser", "slots 31 1 2", "slots 31 1 3")),
    ("listener", ("chooser", "taken 33 1", "assigned 33 1")),
    ("listener", ("chooser", "taken 33 1", "taken 33 3")),
    ("listener", ("chooser", "error 33 commit FENCED", "committed 33")),
    ("group-skip", ("chooser", "commit 32 1", "commit 32 2"), ("chooser", "commit 33\n", "")),
    ("group-skip", ("heir", "message 33 1 a1 t/y/2 5 -\n", ""), ("chooser", "commit 33\n", "")),
    ("stale-commit", ("heir", "gone 36", "gone 36\npoll 37\nmessage 37 5 m0 t/y/8 5 -\ncommitted 38")),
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


def check_numbering() -> None:
    """Nobody read the records between the positions 10 and 40. Weft's publishers were told those at 20 and 30."""
    def numbering(last_offset: int, unread: set[int]) -> Numbering:
        return Numbering([10, 20, 30, 40], {10: 0, 40: last_offset}, unread, [15, 25, 35], 0, False)

    def bounds(found: Numbering, offset: int) -> tuple[int, int]:
        place = found.after_last_below(offset)
        return place.lowest, int(place)

    assert bounds(numbering(3, set()), 2) == (21, 21), "the holes have none of this partition"
    assert bounds(numbering(4, {1}), 2) == (11, 11), "an acknowledged offset tells which hole has one"
    assert bounds(numbering(4, set()), 2) == (11, 21), "any hole may have the record of unknown outcome"
    assert numbering(3, {1}).faults and numbering(2, set()).faults, "too few offsets for the acknowledged records"


def main():
    check_numbering()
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
    producer = {"m": "m-kafka-producer"}
    assert not violations([("m", "m0 5", "m0 t:0:1=3")], producer)
    assert "reassigned" in violations([("m", "m0 5", "m0 t:0:1=2")], producer), "another record's offset"
    assert "offset" in violations([("m", "m0 5", "m0 t:0:1=-1")], producer), "no offset"
    upgraded, sparse = ("run", '"base"', '"upgrades": true, "base"'), [("d-kafka-consumer", "t:0:1 3 5", "t:0:1 4 5"),
                                                                     ("d-kafka-consumer", "@4", "@5"), ("d-kafka-search", "@4", "@5")]
    assert "offset" in violations(sparse) and not violations([upgraded, *sparse]), "counting may start at an upgrade"
    passed = ("c-kafka-consumer", "trimmed 58 1 0\n", "")
    retention, calm = ("run", "0}", '0, "may_trim": true}'), ("run", "newer 0", "newer 0\nhealthy 0")
    later = [("a", "send 1 a0", "send 6 a0"), ("a", "ack 2 a0", "ack 7 a0")]
    fault = ("run", "trim 55", "fault 53 kill\ntrim 55")
    assert "reader" in violations([passed, retention, calm, *later]), "a calm cluster must tell of a loss"
    assert "reader" in violations([passed, retention, calm, fault, *later]), "so must one in which nodes fail"
    assert "reader" in violations([passed, fault]), "so must an admin's trim"
    harmless = violations([*REPEATING, ("final", "at 63 8", "message 63 8 a3 t/x/4 5 -\nat 63 9")])
    assert not {"late-retry", "duplicate"} & set(harmless), "the last record may be stored again"
    whole_batch = ("final", "at 63 8", "message 63 8 a1 t/y/2 5 -\nmessage 63 9 a3 t/x/4 5 -\nat 63 10")
    half_seen = ("final", "at 63 8", "message 63 8 a1 t/y/2 5 -\nmessage 63 10 n2 u/y/7 5 -\nat 63 11")
    alone = ("final", "at 63 8", "message 63 8 a1 t/y/2 5 -\nat 63 9")
    unplaced = [*REPEATING, ("a", "ack 2 a1 1", "ack 2 a1 ?"), ("a", "ack 7 a3 2", "ack 7 a3 ?")]
    assert "late-retry" in violations([*REPEATING, whole_batch]), "a batch came again after its acknowledged copy"
    assert "late-retry" not in violations([*unplaced, whole_batch]), "the second copy may be the acknowledged one"
    assert "late-retry" not in violations([*unplaced, half_seen]), "also if nobody saw its end"
    assert "late-retry" in violations([*unplaced, alone]), "a record came again after every copy of a later one"
    sources = "".join(path.read_text() for path in Path(__file__).parent.glob("*.py"))
    rules = set(re.findall(r'fail\("([a-z-]+)"', sources))
    assert not (unproved := rules - {rule for rule, *_ in PLANTED}), f"nothing planted for {unproved}"
    print(f"The checker passes a correct record, and catches all {len(PLANTED)} planted violations.")


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Plants a violation of each rule of feature_rules.py in a correct record. Times are in seconds here."""

import re
from pathlib import Path

from feature_rules import FeatureRules
from histories import History

CORRECT = {
    "run": "attempt 0 may 0 topics; fault 1 kill; finished 300 14",
    "w": """send 1 w0 - kept/a/1/9; ack 2 w0 0; send 3 w1 - brief/a/2/9; ack 4 w1 1;
            send 5 w2 - compacted/a/3/9; ack 6 w2 2; send 7 w3 - compacted/a/-/0; ack 8 w3 3;
            send 9 w4 - compacted/b/4/9; ack 10 w4 4; send 11 w5 - sized/a/5/9; send 11 w6 - sized/a/6/3000000;
            ack 12 w5 5; ack 12 w6 6; send 13 w7 - kept/a/7/9; lost 14 w7 TIMEOUT""",
    "if": """send 15 c0 0 events/a/1/9; ack 16 c0 7; send 17 c1 8 events/a/2/9; ack 18 c1 8;
             send 19 c2 7 events/a/3/9; conflict 20 c2 8""",
    "http": "send 21 h0 - kept/a/8/9 kept/b/9/9; ack 22 h0 9; ack 23 h0 9",
    "metered": """send 24 m0 - own-0/a/1/9; ack 25 m0 11; send 26 m1 - own-1/a/1/9; ack 27 m1 12;
                  send 28 m2 - own-2/a/1/9; ack 29 m2 13; send 30 m3 - own-3/a/1/9; lost 31 m3 507""".replace(" m", " metered"),
    "metered-reads": "open 40 sized - start; message 41 6 w6#0 sized/a/6/3000000; end 42 14",
    "tail": "open 0 * - 0; message 2 0 w0#0 kept/a/1/9; message 4 1 w1#0 brief/a/2/9; at 30 2",
    "kept": """open 200 kept - start; message 201 0 w0#0 kept/a/1/9; message 201 9 h0#0 kept/a/8/9;
               message 201 10 h0#1 kept/b/9/9; end 202 14""",
    "key": "open 200 kept b start; message 201 10 h0#1 kept/b/9/9; end 202 14",
    "brief": "open 32 brief - 0; trimmed 33 2; end 34 14; open 35 brief - start; end 36 14",
    "compacted": """open 32 compacted - start; message 33 2 w2#0 compacted/a/3/9; message 33 3 w3#0 compacted/a/-/0; at 34 4;
                    open 200 compacted - start; message 201 4 w4#0 compacted/b/4/9; end 202 14""",
    "kafka": """open 200 events - start 0; message 201 7 c0#0 events/a/1/9 0; message 201 8 c1#0 events/a/2/9 1;
                end-offset 202 2""",
}

# The rule, the history, and what is replaced in it by what.
PLANTED = [
    ("invented", "kept", "0 w0#0", "14 x#0"),
    ("duplicate", "http", "ack 23 h0 9", "ack 23 h0 14"),
    ("reassigned", "kept", "0 w0#0", "0 w7#0"),
    ("content", "kept", "kept/a/1/9", "kept/a/2/9"),
    ("batch", "http", "kept/b/9/9; ack 22 h0 9; ack 23 h0 9", "kept/b/9/9 kept/b/1/9; unknown 22 h0"),
    ("lost-appears", "http", "ack 23 h0 9", "lost 23 h0 503"),
    ("lost-appears", "if", "ack 18 c1 8", "conflict 18 c1 8"),
    ("refusal", "w", "TIMEOUT", "TRIMMED"),
    ("condition", "if", "c1 8 events", "c1 7 events"),
    ("false-conflict", "if", "c2 7 events", "c2 9 events"),
    ("false-conflict", "if", "events/a/3", "events/b/3"),
    ("stale-conflict", "if", "conflict 20 c2 8", "conflict 20 c2 7"),
    ("real-time", "if", "send 15 c0 0 events/a/1/9; ack 16", "send 19 c0 0 events/a/1/9; ack 20"),
    ("send-order", "w", "ack 12 w5 5; ack 12 w6 6", "ack 12 w5 6; ack 12 w6 5"),
    ("missing", "kept", "message 201 0 w0#0 kept/a/1/9;", ""),
    ("missing", "key", "message 201 10 h0#1 kept/b/9/9;", ""),
    ("missing", "compacted", "message 201 4 w4#0 compacted/b/4/9;", ""),
    ("missing", "compacted", "end 202 14", "end 202 14; open 9 compacted - start; at 10 4"),
    ("missing", "metered-reads", "message 41 6 w6#0 sized/a/6/3000000;", ""),
    ("missing", "brief", "open 35 brief - start; end 36 14", "open 11 brief - start; at 12 4"),
    ("missing", "kafka", "message 201 8 c1#0 events/a/2/9 1;", ""),
    ("missing", "tail", "at 30 2", "at 30 3"),
    ("untold-loss", "brief", "trimmed 33 2;", ""),
    ("false-trim", "brief", "open 32 brief - 0; trimmed 33", "open 11 brief - 0; trimmed 12"),
    ("false-trim", "kept", "start;", "start; trimmed 201 0;"),
    ("missed-deletion", "compacted", "message 33 3 w3#0 compacted/a/-/0;", ""),
    ("reader", "key", "start;", "start; message 201 0 w0#0 kept/a/1/9;"),
    ("reader", "kept", "start;", "start; message 201 0 w0#0 kept/a/1/9;"),
    ("stale-end", "key", "end 202 14", "end 202 13"),
    ("offset", "kafka", "2/9 1", "2/9 0"),
    ("offset", "kafka", "202 2", "202 3"),
    ("topic-quota", "metered", "lost 31 metered3 507", "ack 31 metered3 14"),
    ("publish-quota", "metered", "own-1/a/1/9", "own-1/a/1/3400000"),
    ("read-quota", "metered-reads", "end 42 14", ";".join(["end 42 14", *[CORRECT["metered-reads"]] * 5])),
    ("error", "run", "may 0", "may 1"),
    ("error", "run", "fault 1", "stuck 1"),
    ("error", "key", "end 202 14", "error 202 read INTERNAL"),
    ("incomplete", "run", "300 14", "300 15"),
]


def violations(record: dict[str, str]) -> dict[str, list[str]]:
    def history(name: str, text: str) -> History:
        lines = [re.sub(r" (\d+)", r" \g<1>000000000", line.strip(), count=1) for line in text.split(";")]
        return History(name, "\n".join(['{"kind": "any", "ordered": true}', *lines, ""]))

    return FeatureRules([history(*item) for item in record.items()]).check().violations


def main() -> None:
    assert not violations(CORRECT), violations(CORRECT)
    for rule, name, old, new in PLANTED:
        assert old in CORRECT[name], old
        found = violations(CORRECT | {name: CORRECT[name].replace(old, new)})
        assert rule in found, f"{rule} was planted with {new!r} for {old!r}, and {found} was found"
    trimmed = CORRECT | {"run": CORRECT["run"] + "; trim 29 3", "tail": CORRECT["tail"] + "; trimmed 30 3; at 31 3"}
    assert not violations(trimmed), "an admin may trim the log early"
    assert "missing" in violations(trimmed | {"kept": "open 31 kept - start; at 32 3"}), "but not a kept topic"
    sources = "".join(path.read_text() for path in Path(__file__).parent.glob("feature_*.py"))
    assert set(re.findall(r'violation\("([a-z-]+)"', sources)) == {rule for rule, *_ in PLANTED}
    print(f"The rules for features pass a correct record, and catch all {len(PLANTED)} planted violations.")


if __name__ == "__main__":
    main()

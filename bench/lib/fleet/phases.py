"""Where a step's time went: in each phase, on each kind of machine, and why the last machine was last."""
import re
from collections import Counter
from collections.abc import Iterator
from statistics import mean, median
from typing import Any

from .plan import Plan
from .summary import by_role

# What each place has handed in.
Figures = dict[int, Any]


def table(plan: Plan, probed: Figures, results: Figures, usage: Figures) -> Iterator[str]:
    waits = sum((Counter(each["waits"]) for each in usage.values()), Counter[str]())
    if published := sum(count for name, count in waits.items() if name.startswith("broker_bytes")):
        yield "  for each byte published: " + ", ".join(f"{label} {waits[f'{name}_bytes_total'] / published:.2f}" for label, name in (
            ("replicas serve", "store_served"), ("of which are fetched", "store_read"), ("heads gather", "relay_pulled"), ("and send", "relay_sent")))
    yield "  phase, ms: a request's p50 / p99 | the machines' own means, or p99s of clients: half / 90% / last | the last one"
    for name in sorted(name for name in waits if "_sum" in name):
        counted = name.replace("_sum", "_count")
        means = {place: 1e3 * each["waits"].get(name, 0) / each["waits"][counted]
                 for place, each in usage.items() if each["waits"].get(counted)}
        if means:
            yield (f"    {re.sub('_seconds_sum|[a-z]+=', '', name)}: {quantile(waits, name, 0.5):.1f} / {quantile(waits, name, 0.99):.0f}"
                   f" | {spread(plan, means, usage)}")
    for name in "ack_ms", "delivery_ms":
        yield f"    {name}: | {spread(plan, {place: each[name]['p99'] for place, each in results.items() if place in usage}, usage)}"
    for role, group in by_role(plan, usage):
        usual = sorted(group, key=lambda place: group[place]["busy"])[:round(0.9 * len(group))]
        own, busy, stolen, disk = (mean(group[place][key] for place in usual) for key in ("own", "busy", "stolen", "disk_busy"))
        links = [100 * max(group[place]["in_mb_s"], group[place]["out_mb_s"]) / link
                 for place in usual if (link := probed.get(place, {}).get("link_mb_s"))]
        yield (f"    {role}, but for the busiest tenth, % of the processors: Weft {own:.0f}, the network and the rest"
               f" {busy - own - stolen:.0f}, stolen {stolen:.0f}, idle {100 - busy:.0f}; disk busy {disk:.0f}%"
               + (f"; link {mean(links):.0f}%" if links else ""))


def quantile(waits: Counter[str], name: str, share: float) -> float:
    """In milliseconds, taking times to be spread evenly within a bucket."""
    labelled = {re.sub(r',?le="[^"]*"', "", key).replace("{}", "") + "|" + bound[1]: count
                for key, count in waits.items() if (bound := re.search(r'le="([^"]*)"', key))}
    buckets = sorted((float(key.split("|")[1]), count) for key, count in labelled.items()
                     if key.startswith(name.replace("_sum", "_bucket") + "|"))
    wanted, low, below = share * waits[name.replace("_sum", "_count")], 0.0, 0
    for high, count in buckets:
        if count >= wanted:
            return 1e3 * (low + (high - low) * (wanted - below) / (count - below))
        low, below = high, count
    return 1e3 * low


def spread(plan: Plan, times: dict[int, float], usage: Figures) -> str:
    ranked = sorted(times, key=times.__getitem__)
    if not ranked:
        return "none"
    last = usage[ranked[-1]]
    work = median(usage[place]["in_mb_s"] + usage[place]["out_mb_s"] for place in ranked)
    return (" / ".join(f"{times[ranked[round(share * (len(ranked) - 1))]]:.1f}" for share in (0.5, 0.9, 1))
            + f" | {plan.roles_of(ranked[-1])} {ranked[-1]}: busy {last['busy']:.0f}%, stolen {last['stolen']:.0f}%,"
            f" {(last['in_mb_s'] + last['out_mb_s']) / max(work, 1e-3):.1f} times the usual bytes,"
            f" a bare round trip {median(last['trips'] or [0]):.1f}")

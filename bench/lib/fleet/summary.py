"""The lines of a run's report."""
import gzip
import re
from collections import Counter, defaultdict
from statistics import median

# A second is disturbed if its ack p99 or its slowest delivery is this many times the usual one.
DISTURBED = 2
CALM_SECONDS = 3


def by_role(plan, values):
    groups = defaultdict(dict)
    for place, value in values.items():
        groups[plan.roles_of(place)][place] = value
    return groups.items()


def machines(plan, cores, probed):
    for role, group in by_role(plan, probed):
        line = f"{len(group)} x {role}, {median(cores.get(place, 0) for place in group):g} cores"
        if plan.probe:
            usual = {key: median(each[key] for each in group.values()) for key in next(iter(group.values()))}
            links = [each["link_mb_s"] for each in group.values()]
            line += (": link {link_mb_s:.0f} MB/s ({0:.0f} to {1:.0f}), round trip {round_trip_ms:.2f} ms, sync {sync_4k_ms:.2f} ms,"
                     " append {append_mb_s:.0f} and overwrite {overwrite_mb_s:.0f} MB/s").format(min(links), max(links), **usual)
        yield line
    if most := links_allow(plan, probed):
        yield f"The brokers' links allow {most / 1024:,.0f} messages/s of 1 KiB"


def links_allow(plan, probed):
    """The bytes a second that could be published if every broker's link were full, or 0 if that is not known."""
    return (plan.links or sum(probed.get(place, {}).get("link_mb_s", 0) for place in plan.brokers)) * 1e6 / (plan.faults + 1)


def within_bound(plan, probed, results):
    """A step counts only if all its messages were acknowledged and delivered."""
    if most := links_allow(plan, probed):
        best = max((each["acked_bytes_per_s"] for each in results if each["ack_ms"]["p99"] <= plan.bound and not left_over(each)),
                   default=0)
        yield "Share of the links, and ack and delivery p99 in ms: " + "; ".join(
            f"{each['acked_bytes_per_s'] / most:.0%} {each['ack_ms']['p99']:.0f} {each['delivery_ms']['p99']:.0f}" for each in results)
        yield f"Within {plan.bound:g} ms: {best / most:.1%} of the links"


def left_over(result):
    return {key: count for key in ("lost", "unknown", "unsent", "undelivered") if (count := result["messages"][key])}


def rate(plan, result):
    """Messages a second that were both acknowledged and delivered."""
    reads = plan.groups if plan.each_reads == "all" and not plan.is_kafka else plan.fan_out
    return min(result["acked_per_s"], result["delivered_per_s"] / reads) if plan.groups else result["acked_per_s"]


def step(plan, step, result, usage):
    published = max(result["acked_bytes_per_s"], 1) / 1e6
    left = left_over(result)
    ack, delivery = ("{p50:.1f} / {p99:.1f}".format(**result[key]) for key in ("ack_ms", "delivery_ms"))
    yield (f"= {plan.name} {step.rate:,}: acked {result['acked_per_s']:,.0f}/s, delivered {result['delivered_per_s']:,.0f}/s"
           f" ({result['delivered_bytes_per_s'] / 1e6:,.0f} MB/s), ack {ack} ms, delivery {delivery} ms, stalls"
           f" {result['publisher_stall_ms']:.0f} and {result['reader_stall_ms']:.0f} ms" + f", LEFT OVER {left}" * bool(left))
    yield (f"  send lag p99 {result['send_lag_ms']['p99']:.1f} ms, clients' longest collecting {result['client_gc_ms']:.0f} ms,"
           f" {result['client_errors']} client errors, {result['violations']} violations")
    for role, group in by_role(plan, usage):
        busiest = max(group, key=lambda place: group[place]["busy"])
        columns = ", ".join(f"{name} {median(values):.{digits}f} ({max(values):.{digits}f})" for name, digits, values in (
            (name, digits, [each[key] for each in group.values()]) for name, digits, key in (
                ("busy %", 0, "busy"), ("cores", 2, "cores"), ("MB/s in", 0, "in_mb_s"), ("out", 0, "out_mb_s"),
                ("disk", 0, "disk_mb_s"), ("packets resent/s", 0, "resent"), ("stolen %", 0, "stolen"))))
        threads = ", ".join(f"{name} {cores:.2f}" for name, cores in Counter(group[busiest]["threads"]).most_common(3))
        cost = sum(each["cores"] for each in group.values()) / published * 1e3
        trips = sorted(trip for each in group.values() for trip in each["trips"]) or [0]
        yield (f"  {role}, median (most): {columns}; {cost:.1f} CPU s/GB; a bare round trip {median(trips):.1f} /"
               f" {trips[len(trips) * 99 // 100]:.0f} ms; machine {busiest}: {threads}")
        packets, filled = (sum((Counter(each[key]) for each in group.values()), Counter()) for key in ("packets", "filled"))
        yield "    mean packets/s (with data) to " + ", ".join(
            f"{peer} {count / len(group):,.0f} ({filled[peer] / len(group):,.0f})" for peer, count in packets.most_common())
    if plan.rack:
        crossing = Counter()
        for place, each in usage.items():
            crossing[place in plan.clients] += sum(mb for rack, mb in each["from_racks"].items()
                                                   if int(rack) != plan.racks.get(place, -1))
        yield (f"  bytes across racks for each byte published: {crossing.total() / published:.2f},"
               f" of which {crossing[True] / published:.2f} go to clients")


def stalls(step, result, faults, struck):
    """What each fault cost, and any other disturbance, such as a fault from outside. A second's p99 is its worst client's."""
    empty = {"acked": 0, "ack_p99_ms": 0, "ack_max_ms": 0, "delivery_p99_ms": 0, "delivery_max_ms": 0}
    seconds = defaultdict(lambda: empty, {each["second"]: each for each in result["timeline"]})
    last = max(step.seconds, *seconds)
    calm = range(max(1, faults[0].second) if faults else step.seconds)
    usual = {key: median(seconds[second][key] for second in calm) for key in ("ack_p99_ms", "delivery_max_ms")}
    disturbed = [second for second in range(last + 1) if second < step.seconds and not seconds[second]["acked"]
                 or any(seconds[second][key] > DISTURBED * usual[key] for key in usual)]

    def waits(first, end):
        ack, delivery = (max(seconds[second][key] for second in range(first, end)) for key in ("ack_max_ms", "delivery_max_ms"))
        return f"slowest ack {ack:.0f} ms, slowest delivery {delivery:.0f} ms"

    spells = []
    for second in disturbed:
        if spells and second - spells[-1][1] < CALM_SECONDS and all(fault.second != second for fault in faults):
            spells[-1][1] = second + 1
        else:
            spells.append([second, second + 1])
    for fault, hit in zip(faults, struck):
        end = min([each.second for each in faults if each.second > fault.second] + [last + 1])
        normal = max([fault.second] + [to for first, to in spells if first < fault.second + CALM_SECONDS and first < end])
        yield (f"  at {fault.second} s, {fault.action} {fault.victims[:30]} ({len(hit)} struck by {max(hit.values(), default=0):.1f} s):"
               f" {waits(fault.second, end)},"
               + (" NOT back to normal" if normal >= min(end, step.seconds) else f" normal after {normal - fault.second} s"))
    if step.seconds > 30:
        yield f"  a usual second has an ack p99 of {usual['ack_p99_ms']:.0f} ms and a slowest delivery of {usual['delivery_max_ms']:.0f} ms"
        for key in "ack_p99_ms", "delivery_p99_ms":
            yield f"  {key} of each minute's usual second: " + " ".join(
                f"{median(seconds[second][key] for second in range(first, min(first + 60, step.seconds))):.0f}"
                for first in range(0, step.seconds, 60))
        worst = sorted(spells, key=lambda spell: -max(seconds[second]["ack_max_ms"] + seconds[second]["delivery_max_ms"]
                                                      for second in range(*spell)))
        for first, end in sorted(worst[:12]):
            yield f"  disturbed from {first} to {end} s: {waits(first, end)}"


def warnings(log):
    with gzip.open(log, "rt") as lines:
        kinds = Counter(re.sub(r"\d+", "N", found[0])[:150] for line in lines if (found := re.search("(WARN|ERROR|weft:).*", line)))
    return [f"{count} x {text}" for text, count in kinds.most_common(6)]


def verdict(found, histories):
    if not found:
        return ["PROBLEM: the histories were not checked"]
    return ["{0} histories together: {violations} violations in {acknowledged:,} acknowledged messages, of which"
            " {acknowledged_and_read:,} were read; {lost} lost, {unknown} unknown".format(histories, **found), *found["examples"]]

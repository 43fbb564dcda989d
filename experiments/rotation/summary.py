#!/usr/bin/env python3
"""Prints a line for a run of "tallylab bench --json", and one for each variant that its rounds took in turn."""
import json
import statistics
import sys

result = json.load(open(sys.argv[1]))
load, variants = result["load"], sys.argv[2:]


def p99(times: dict[str, float]) -> int:
    return round(times["p99"] or 0) if times["p99"] is not None else 99999


print(f"lag {load['lag_ms']['p50']}/{p99(load['lag_ms'])} read {load['read_ms']['p50']}/{p99(load['read_ms'])}",
      f"lost {load['reads_failed'] + load['reads_refused']} missed {load['missed']} wrong {load['wrong']}",
      f"retried {load['reads_retried']} moved {load['waiters_moved']} dials {load['connections_made']}",
      f"second {load['deliveries_by_second']} mirrors {result['mirrors_used']['cores']:.1f} load {load['cores_used']:.1f}",
      f"host {result['machine_stolen']:.1%} late {p99(load['sent_late_ms'])} unread {p99(load['answers_unread_ms'])}")
for i, variant in enumerate(variants):
    rounds = [r for r in load["rounds"] if r["round"] % len(variants) == i and r["lag_ms"]["p50"] != 0]
    lags, reads = (sorted(p99(r[key]) for r in rounds) for key in ("lag_ms", "read_ms"))
    half, socket = (statistics.median(r[key][at] or 0 for r in rounds) for key, at in (("lag_ms", "p50"), ("arrival_ms", "p99")))
    print(variant, f"| {half:.0f} s{socket:.0f} |", *lags, "|", *reads)

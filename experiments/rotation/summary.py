#!/usr/bin/env python3
"""Sums up "tallylab bench --json", with a line for each variant."""
import json
import statistics
import sys

result = json.load(open(sys.argv[1]))
load, variants = result["load"], sys.argv[2:]


def p99(times: dict[str, float | None]) -> int:
    return 99999 if times["p99"] is None else round(times["p99"])


print(f"lag {load['lag_ms']['p50']}/{p99(load['lag_ms'])}",
      f"read {load['read_ms']['p50']}/{p99(load['read_ms'])}",
      f"lost {load['reads_failed'] + load['reads_refused']}",
      f"missed {load['missed']} wrong {load['wrong']}",
      f"moved {load['waiters_moved']} second {load['deliveries_by_second']}",
      f"mirrors {result['mirrors_used']['cores']:.1f}",
      f"load {load['cores_used']:.1f} host {result['machine_stolen']:.1%}")
for i, variant in enumerate(variants):
    rounds = [r for r in load["rounds"]
              if r["round"] % len(variants) == i and r["lag_ms"]["p50"] != 0]
    socket = statistics.median(p99(r["arrival_ms"]) for r in rounds)
    print(variant, f"| socket {socket:.0f}",
          "| lag", *sorted(p99(r["lag_ms"]) for r in rounds),
          "| read", *sorted(p99(r["read_ms"]) for r in rounds))

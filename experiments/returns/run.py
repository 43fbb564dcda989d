#!/usr/bin/env python3
"""Crashes all mirrors under the brief's load, and prints the outcome.

It does so once for each folder of programs that is named.
"""
import json
import subprocess
import sys

FLAGS = """--members 120 --uplink none --lookahead 166s --warmup 14s
    --read-warmup 4s --mirrors 24 --rate 300000 --waiters 40000 --shipped
    --clients 8 --faults crash --json""".split()

for folder in sys.argv[1:]:
    command = [f"{folder}/tallylab", "bench", "--bin", f"{folder}/tallyglass"]
    run = subprocess.run(command + FLAGS, capture_output=True, text=True)
    if not run.stdout:
        sys.exit(run.stderr[-1500:])
    result = json.loads(run.stdout)
    load, crash = result["load"], result["faults"][1]
    print(folder, "stolen", result["machine_stolen"], "wrong", load["wrong"],
          "missed", load["missed"], "broken", result["broken_promises"])
    print("slowest", *(r["slowest_ms"] for r in load["rounds"]))
    print("read p99", *(r["read_ms"]["p99"] for r in load["rounds"]))
    for key in ("servers_on_time_ms", "waiters_on_time_ms",
                "slowest_real_client_ms", "reads_lost"):
        print(key, crash.get(key))

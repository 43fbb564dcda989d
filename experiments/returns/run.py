#!/usr/bin/env python3
"""Crashes all mirrors under the brief's load, once for each folder of programs that is named, and prints the outcomes."""
import json
import subprocess
import sys
import time

FLAGS = """--members 120 --uplink none --lookahead 166s --warmup 14s --read-warmup 4s --mirrors 24 --rate 300000
    --waiters 40000 --shipped --clients 8 --faults crash --json""".split()

for folder in sys.argv[1:]:
    began = time.time()
    run = subprocess.run([f"{folder}/tallylab", "bench", "--bin", f"{folder}/tallyglass", *FLAGS],
                         capture_output=True, text=True)
    if not run.stdout:
        sys.exit(run.stderr[-1500:])
    result = json.loads(run.stdout)
    load, crash = result["load"], result["faults"][1]
    print(folder, f"took {time.time() - began:.0f}", "stolen", result["machine_stolen"], "wrong", load["wrong"],
          "missed", load["missed"], "broken", str(result["broken_promises"])[:120])
    print("slowest", *(str(r["slowest_ms"]).split(".")[0] for r in load["rounds"]))
    print("read p99", *(str(r["read_ms"]["p99"]).split(".")[0] for r in load["rounds"]))
    print(*(f"{k} {crash.get(k)}" for k in ("servers_on_time_ms", "slowest_real_client_ms", "reads_lost", "waiters_on_time_ms")))

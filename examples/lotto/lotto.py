"""Runs a 6/49 through a relay that has --calls and --office: python3 lotto.py http://127.0.0.1:8071 bets.txt

It closes in this very minute, to try it out. In earnest, leave out announce=False, and print the ID on the tickets.
"""

import json
import sys
import time
import urllib.error
import urllib.request
from typing import Any

RELAY = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def call(path: str, **request: Any) -> Any:
    started = time.monotonic()
    try:
        with RELAY.open(sys.argv[1] + path, json.dumps(request).encode()) as answer:
            return json.load(answer)
    except urllib.error.HTTPError as refusal:
        sys.exit(f"{path}: {json.load(refusal)['detail']}")
    finally:
        print(f"{time.monotonic() - started:7.3f} s   {path}", file=sys.stderr)


terms = {
    "name": f"lotto {time.time()}",
    "method": "drums",
    "drums": [{"count": 6, "min": 1, "max": 49, "distinct": True}],
    "lotto": {"bonus": 1, "system": 12, "stakes": True, "lines": True, "prizes": ["6", "5+B", "5", "4", "3"]},
    "closes": time.strftime("%Y-%m-%dT%H:%M:00Z", time.gmtime()),
}
draw = call("/draw/id", announce=False, **terms)["draw"]
print("draw", draw)

with open(sys.argv[2], encoding="utf-8") as file:
    bets = file.read().splitlines()
plan = call("/draw/plan", draw=draw, bets=bets, **terms)["plan"]  # Store it before you register it.
call("/draw/register", plan=plan)
proofs = call("/draw/prove", plan=plan, bets=bets, ticket=bets[-1].split()[0])["proofs"]

receipt = call("/draw/run", plan=plan)
print("numbers", *receipt["result"]["drums"][0], "bonus", *receipt["result"]["bonus"])
for prize in call("/draw/winners", draw=draw, receipt=receipt, bets=bets)["prizes"]:
    print("prize", prize["prize"], "is won", prize["count"], "times")
print("the last ticket's best class is", call("/draw/winners", draw=draw, receipt=receipt, proofs=proofs)["classes"][0]["class"])

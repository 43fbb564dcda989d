"""Runs a 6/49 through a relay that has --calls and --office, and times it.

    python3 lotto.py http://127.0.0.1:8071 bets.txt

It closes in this very minute, to try it out. In earnest, close later, leave
out announce=False, and print the ID on the tickets.
"""

import json
import sys
import time
import urllib.error
import urllib.request
from typing import Any

# A proxy could change the answers, so none is used.
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def call(path: str, **request: Any) -> Any:
    started, body = time.monotonic(), json.dumps(request).encode()
    try:
        with opener.open(sys.argv[1] + path, body) as answer:
            return json.load(answer)
    except urllib.error.HTTPError as refusal:
        sys.exit(f"{path}: {json.load(refusal)['detail']}")
    finally:
        print(f"{time.monotonic() - started:.3f} s   {path}", file=sys.stderr)


terms = {
    "name": f"lotto {time.time()}",
    "method": "drums",
    "drums": [{"count": 6, "min": 1, "max": 49, "distinct": True}],
    "lotto": {"bonus": 1, "system": 12, "stakes": True, "lines": True,
              "prizes": ["6", "5+B", "5", "4", "3"]},
    "closes": time.strftime("%Y-%m-%dT%H:%M:00Z", time.gmtime()),
}
draw = call("/draw/id", announce=False, **terms)["draw"]
print("draw", draw)

with open(sys.argv[2], encoding="utf-8-sig") as file:
    bets = [line.strip() for line in file if line.strip()]
plan = call("/draw/plan", draw=draw, bets=bets, **terms)["plan"]
call("/draw/register", plan=plan)  # in earnest, store the plan first
ticket = bets[-1].split()[0]
proofs = call("/draw/prove", plan=plan, bets=bets, ticket=ticket)["proofs"]

receipt = call("/draw/run", plan=plan)
result = receipt["result"]
print("numbers", *result["drums"][0], "bonus", *result["bonus"])
everybody = call("/draw/winners", draw=draw, receipt=receipt, bets=bets)
for prize in everybody["prizes"]:
    print("prize", prize["prize"], "is won", prize["count"], "times")
own = call("/draw/winners", draw=draw, receipt=receipt, proofs=proofs)
print("the best class of", ticket, "is", own["classes"][0]["class"])

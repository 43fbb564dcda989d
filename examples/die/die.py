"""Waits for a round and rolls a die, through a relay on this machine.

    python3 die.py http://127.0.0.1:8071
"""

import json
import sys
import urllib.error
import urllib.request
from typing import Any

# A proxy could change the answers, so none is used.
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def call(url: str, **request: Any) -> Any:
    try:
        with opener.open(url, json.dumps(request).encode()) as answer:
            return json.load(answer)
    except urllib.error.HTTPError as refusal:
        raise RuntimeError(json.load(refusal)["detail"]) from None


def main(relay: str) -> None:
    number = call(relay + "/next")["round"]
    print("round", number, flush=True)  # tell the players before it comes
    roll = call(relay + "/game/dice", round=number, label="turn 1", sides=6)
    print("die", roll["result"][0])


if __name__ == "__main__":
    main(sys.argv[1])

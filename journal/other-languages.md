# Other languages, by calls to a relay

**The problem.** In a trial as a new user, Python and Java could read rounds from a mirror of their own. For a die or a draw they had to run the command, which gave 16 matches a second.

**Options.**

| way | why not, or why |
| --- | --- |
| a verifier in each language | Each needs BLS12-381, the hearings and the feeds. Keeping two in step already takes shared transcripts. |
| one C library from the Go code, with bindings | It needs cgo, and a package for each language and platform. |
| routes beside the mirror's, on the relay's public port | A website puts that port behind a proxy, which would publish calls that shuffle ten million cards or use an organiser's key. That server also reads no bodies. |
| **a second port, on loopback only** | It is `net/http` around the public libraries, so a call gives what the library does. |

A match's key comes with each request, and its secret goes back to the caller, so the relay still has no disk and nothing to lose. Only tickets need one, since a batch must outlast a crash. That is `--office`.
A series is made by one call and registered by another, so that a caller who loses an answer cannot register two by asking again.

A page in a browser can POST to loopback, and a rebound name can read the answer. So a request with an `Origin`, or with another `Host`, is refused.
An unknown field is refused too, since `"side": 20` would otherwise roll six sides unseen. A mirror's forgery and a caller's false receipt are the same error in Go, and had to be told apart here: the first is a 503.

The calls have a client of their own, which asks the relay's mirrors. Asking the relay would save one feed, but a draw needs over half of the mirrors to confirm its block, and the relay would count as one of one.

**Figures,** from one run of Python with `http.client` on one kept connection. It shared two cores with the relay and a devnet of four members.

| call | a second |
| --- | --- |
| a die of a new round; of an old one | 3,500; 2,500 |
| a shuffle of 52; of a million | 4,200; 5.5 |
| a match, committed and accepted | 1,300 |
| tickets, from 32 threads | 3,300, and all 3,000 results had come after 26 s |

**Installing.** `go install NAME@latest` needs a host that answers for the name, and the project has none. A release therefore carries the module as a folder that `GOPROXY` can name, after which the usual commands work unchanged.

**Caches that ignore `Vary`.** One request for a binary seal made such a cache give it to every reader of JSON. Clients could have taken both forms, but released ones would have stayed broken.
So the server no longer marks a binary answer as immutable at a URL that also has JSON, and `binary=true` gives that form a URL of its own.

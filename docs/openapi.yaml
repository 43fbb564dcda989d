openapi: 3.0.3
info:
  title: Tallyglass
  version: "1"
  description: |
    Members and mirrors serve the same API, and the same bytes for a round, transcript or tile.
    Seals, handovers and stamps may differ in a certificate. Read from mirrors.
    No answer needs to be trusted: SPEC.md says how to verify each, and defines
    the binary forms that `binary=true` or `Accept: application/octet-stream` selects.

    Every path also takes HEAD and OPTIONS, and any origin may read it. A number
    has one spelling, without sign or leading zero. An unknown or repeated
    parameter gets 400. A request gets 431 if it is over 32 KiB, or over 4 KiB without
    the headers that the server ignores, such as cookies. Every error is a problem document that no cache may keep.

    Programs should put `/chains/{chain}` before each path. An address may come to
    serve a new chain, so only such URLs are marked as immutable. One that names
    another chain gets 404, and the problem's `chain` is the one that is served.
    That holds for every path, and is not repeated below.

    A server fetches the newest rounds first, and replaces damaged ones while it
    serves, so it may have holes anywhere. What lies in one gets 503. A range or a
    stream ends before the first hole.
servers:
  - url: /chains/{chain}
    description: For programs. A cache may keep final answers for ever.
    variables:
      chain: {default: HASH, description: "The chain's hash, in 64 lower-case hexadecimal digits."}
  - url: /
    description: Whichever chain the server has. A cache must ask again each time.
paths:
  /v1/info:
    get:
      operationId: info
      summary: The genesis and the chain's hash
      parameters:
        - {name: brief, in: query, description: Only what verifies rounds., schema: {type: boolean, enum: [true]}}
      responses:
        "200":
          description: Compare `chain` with the hash that you trust.
          headers: &cached
            ETag: {$ref: "#/components/headers/ETag"}
            Cache-Control: {$ref: "#/components/headers/Cache-Control"}
          content:
            application/json:
              schema:
                oneOf: [{$ref: "#/components/schemas/Info"}, {$ref: "#/components/schemas/BriefInfo"}]
        <<: &common
          "304": {description: "`If-None-Match` named the document's tag."}
          "400": {$ref: "#/components/responses/Wrong"}
          "429": {$ref: "#/components/responses/Later"}
          "503": {$ref: "#/components/responses/Later"}
  /v1/rounds/{round}:
    get:
      operationId: round
      summary: A round with its proof
      description: |
        From 250 ms before a round is due until 3 s after, a request for it is
        held even without `wait`, so reading by the clock gives no error.
        `wait=0s` turns that off. `latest` is the newest round that this server
        holds, also during a halt; a server that is catching up answers 503.
        So does one that lacks a round which was due when it started, since it may have
        served that round before, and a mirror that is late and can reach none of its upstreams,
        since it cannot tell a halt from being cut off. A round that is due and not held gets 503
        with `overdue`, also in a halt. Only a mirror of a retired chain gives 404 for it,
        and only beyond the round at which its operator says that the chain ended.
      parameters:
        - $ref: "#/components/parameters/round"
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/binary"
        - name: held
          in: query
          description: |
            Only with `latest`, and meant for mirrors. It asks for the newest round that the server holds, even
            if it may have served a later one before it started. The answer is 404 if it holds none.
          schema: {type: boolean, enum: [true]}
      responses:
        "200":
          description: The round.
          headers:
            <<: *cached
            Tallyglass-News-Age:
              description: |
                Comes with a mirror's `latest` while the next round is over 3 s late. It is how long ago a member
                said that there is no newer round, to this mirror or to one above it. A mirror that follows
                another adds it to the age of its own news, and stops believing in a halt once that is 5 s old.
              schema: {type: string, pattern: "^[0-9]+ms$"}
            Tallyglass-Store:
              description: |
                Comes with the answer to `held`, and with its refusal. It is the ID of the server's store, the
                newest sealed height, and the Unix millisecond since which that store has forgotten nothing. A store
                that is emptied or copied gets another ID and time. A relay or a member says `none`. A member that
                starts checks by this that a mirror has kept its memory.
              schema: {type: string, pattern: "^([0-9a-f]{32}|none) [0-9]+ [0-9]+$"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Round"}
            application/octet-stream: &binary
              schema: {type: string, format: binary}
        "404": {$ref: "#/components/responses/NotYet"}
        <<: *common
  /v1/rounds/{round}/transcript:
    get:
      operationId: transcript
      summary: A round with the commitments of those who dealt into it
      parameters:
        - $ref: "#/components/parameters/round"
        - $ref: "#/components/parameters/wait"
      responses:
        "200":
          description: The transcript. Its binary equal is the round and its epoch's commitments.
          headers: *cached
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Transcript"}
        "404": {$ref: "#/components/responses/NotYet"}
        <<: *common
  /v1/rounds:
    get:
      operationId: rounds
      summary: A range of rounds, or the round at a time
      description: Give `from`, or else `at`. A range stops short at the newest round, and where a change of
        members changes the length of rounds. `wait` is for its first.
      parameters:
        - {name: from, in: query, schema: {$ref: "#/components/schemas/Number"}}
        - {name: count, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: at, in: query, schema: {type: string, format: date-time}}
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/binary"
      responses:
        "200":
          description: The rounds in order. In JSON, each line after its first byte is a round as served alone.
          headers: *cached
          content:
            application/json:
              schema: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Round"}}
            application/octet-stream: *binary
        "302":
          description: To the newest round that is due at `at`, which may not exist yet.
          headers:
            Location: {required: true, schema: {type: string}}
        "404": {$ref: "#/components/responses/NotYet"}
        <<: *common
  /v1/stream:
    get:
      operationId: stream
      summary: Rounds as server-sent events, without gaps
      description: |
        It starts after `Last-Event-ID`, or else at `from`, or else at the newest
        round. An event's `id` is the round's number, and its `data` the round.

        The line `retry: 1000` is sent at once, with the headers. Whenever a period
        and a quarter pass with no event, or 15 s if that is less, the server sends a
        heartbeat, which is the comment line `:`. A server that has fallen behind ends
        the stream instead.

        With `rank`, the stream is compact: an event's `data` is only the round's opening,
        in hexadecimal. An event named `head` comes first, and again when the committee
        changes. Its `data` is the newest sealed height, a space, and the newest committee's
        hash, and `count` ignores it. After a period and an eighth with no round, or 15 s if
        that is less, the server repeats its newest round, or sends a heartbeat if it has none.
      parameters:
        - {name: Last-Event-ID, in: header, schema: {type: integer, minimum: 0}}
        - {name: from, in: query, schema: {$ref: "#/components/schemas/Number"}}
        - name: count
          in: query
          description: |
            The stream ends after this many events, rounds and heartbeats alike, and the
            connection stays open for another request. Without it the stream has no end.
          schema: {$ref: "#/components/schemas/Number"}
        - name: role
          in: query
          description: |
            A `second` stream is sent each new round 120 to 200 ms after the server's `first`
            streams, or proportionally sooner if the period is under 2 s. It suits a client's spare.
            A `further` stream is sent it after that, and is the first to be closed when the server is full.
          schema: {type: string, enum: [first, second, further], default: first}
        - name: rank
          in: query
          description: Selects a compact stream. Lower ranks are sent each new round first. It cannot be given with `role`.
          schema: {type: integer, minimum: 0, maximum: 255}
        - name: seals
          in: query
          description: |
            Selects an endless compact stream that also brings seals, in events named `seal`, as section 10
            of SPEC.md says. It cannot be given with `role` or `count`.
          schema: {type: boolean, enum: [true]}
      responses:
        "200":
          description: Rounds and heartbeats.
          headers:
            Tallyglass-Lease-Port:
              description: With a compact stream, the UDP port on which this server gives leases, if it does.
              schema: {type: integer, minimum: 1, maximum: 65535}
          content:
            text/event-stream:
              schema: {type: string}
        "400": {$ref: "#/components/responses/Wrong"}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
  /v1/epochs/{epoch}/shares:
    get:
      operationId: shares
      summary: An epoch's commitments and encrypted shares, once its block is certified
      parameters: &ofEpoch
        - {name: epoch, in: path, required: true, schema: {type: integer, minimum: 0}}
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/binary"
      responses:
        "200":
          description: The binary form is the commitments and then the shares.
          headers: *cached
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Shares"}
            application/octet-stream: *binary
        "404": {$ref: "#/components/responses/NotYet"}
        "410": {$ref: "#/components/responses/Gone"}
        <<: *common
  /v1/epochs/{epoch}/seal:
    get:
      operationId: seal
      summary: The seal of the block that holds an epoch
      description: It pins the one certificate that each of the block's rounds must carry.
      parameters: *ofEpoch
      responses:
        "200":
          description: Only its `evidence` may differ between servers.
          headers: *cached
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Seal"}
            application/octet-stream: *binary
        "404": {$ref: "#/components/responses/NotYet"}
        <<: *common
  /v1/tiles/{tile}:
    get:
      operationId: tile
      summary: A run of past rounds with all that proves them, as one file
      description: A tile has 120 rounds with the default settings. It exists once its last round is out and the next block is sealed.
      parameters:
        - {name: tile, in: path, required: true, schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: It has only a binary form, which is the same at every server.
          headers: *cached
          content:
            application/octet-stream: *binary
        "404": {$ref: "#/components/responses/NotYet"}
        <<: *common
  /v1/history/{part}/{first}/{end}:
    get:
      operationId: history
      summary: Records in bulk, for mirrors, restores and audits
      description: |
        Of the records from `first` up to but not including `end`, it gives the newest run that the server holds, in at
        most 1 MiB or one record. Without `wait` it answers at once, with no records if it has none. With `wait` it first
        waits for the record `first` to exist. SPEC.md has the form of each part.
      parameters:
        - name: part
          in: path
          required: true
          schema: {type: string, enum: [seals, openings, commitments, shares, claims, blocks]}
        - {name: first, in: path, required: true, schema: {type: integer, format: int64, minimum: 0}}
        - {name: end, in: path, required: true, schema: {type: integer, format: int64, minimum: 0}}
        - $ref: "#/components/parameters/wait"
        - name: role
          in: query
          description: |
            Waiting as `second` does not count as reading, so a member with no other reader gives
            a new round about 200 ms later. A mirror asks all but three of its upstreams in this way.
            Here `further` means the same as `second`.
          schema: {type: string, enum: [first, second, further], default: first}
      responses:
        "200":
          description: |
            A number in eight bytes, and then the records from that number on, end to end. If there are no
            records, the server lacks everything from that number up to `end`.
          headers: *cached
          content:
            application/octet-stream: *binary
        "404": {$ref: "#/components/responses/NotYet"}
        <<: *common
  /v1/lineage:
    get:
      operationId: lineage
      summary: The handovers from each committee of members to the next
      description: |
        A server has a handover before it serves any round or seal that needs it. An answer ends once it
        holds 256 KiB of handovers, so ask again while `total` is more than you have. SPEC.md has the checks.
        A server that may lack handovers, as after a start, leaves `total` out. Ask it again until the list
        is empty, and do not take that for the end of the lineage.
      parameters:
        - name: from
          in: query
          description: The number of the first handover. One beyond the last gives an empty list.
          schema: {type: integer, format: int64, minimum: 1, default: 1}
        - name: changes
          in: query
          description: Adds who joined, left and renewed, and the keys that transcripts and shares need.
          schema: {type: string, enum: ["true"]}
        - name: heights
          in: query
          description: Up to 256 heights, with commas between them. Adds `pins`, by which a reader compares those blocks' seals.
          schema: {type: string, pattern: "^[1-9][0-9]*(,[1-9][0-9]*)*$"}
      responses:
        "200":
          description: The handovers in order. Their certificates may differ between servers.
          headers: *cached
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [handovers]
                properties:
                  handovers: {type: array, items: {$ref: "#/components/schemas/Hex"}}
                  total: {type: integer, minimum: 0}
                  pins:
                    description: For each height, its seal's `pin` and `evidence` in one string, which is empty if the server lacks the seal.
                    type: array
                    items: {type: string, pattern: "^([0-9a-f]{2})*$"}
        <<: *common
  /v1/draws:
    post:
      operationId: register
      summary: Hand in the claim for a draw
      description: |
        The request has no body, so a page of any origin may send it. No answer proves anything, so send the claim again
        for each block until a look-up gives its stamp. REGISTRY.md defines IDs, claims and stamps.
      parameters:
        - name: claim
          in: query
          required: true
          description: The claim and its signature, which are 256 bytes.
          schema: {$ref: "#/components/schemas/Hex"}
      responses:
        "202": {description: "The server keeps a claim for this ID, and will offer it for the next blocks."}
        "400": {$ref: "#/components/responses/Wrong"}
        "409":
          description: A block holds a claim for this ID already.
          content: &problem
            application/problem+json:
              schema: {$ref: "#/components/schemas/Problem"}
        "410": {description: "The last block that could have held it has passed.", content: *problem}
        "425": {description: "The first block that can hold it is still some way off.", content: *problem}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
  /v1/postmarks:
    post:
      operationId: postmark
      summary: Have a quorum sign a slip
      description: The request has no body, and is safe to repeat. It is answered within 4 s. Section 15 of SPEC.md defines slips and postmarks.
      parameters:
        - name: slip
          in: query
          required: true
          description: The slip and its signature, which are 148 bytes.
          schema: {$ref: "#/components/schemas/Hex"}
      responses:
        "200":
          description: Its postmark.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [postmark]
                properties:
                  postmark: {$ref: "#/components/schemas/Hex"}
        "400": {$ref: "#/components/responses/Wrong"}
        "409": {description: "Its key has used that round, or its numbers do not rise.", content: *problem}
        "410": {description: "Its round is due within a period.", content: *problem}
        "425": {description: "Its round is too far off.", content: *problem}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
  /v1/draws/{id}:
    get:
      operationId: draw
      summary: Look a draw up by its ID
      parameters:
        - &drawID {name: id, in: path, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/wait"
      description: With `wait`, the answer is held for as long as the ID is pending, or until that time has passed.
      responses:
        "200":
          description: |
            What the chain holds for the ID. Only the stamp and the round prove themselves. A program must verify
            the stamp for the ID that its user gave, and work the other fields out for itself.
          headers: *cached
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [id, status, stamp]
                properties:
                  id: {type: string}
                  status: {type: string, enum: [pending, void, registered, drawn, parts]}
                  due: {type: string, format: date-time, description: When the draw's round is due.}
                  result:
                    type: object
                    description: Up to 1,000 of the numbers drawn, or of the positions on a list that has no weights.
                  stamp: {$ref: "#/components/schemas/Hex"}
                  round: {$ref: "#/components/schemas/Round"}
        "304": {description: "`If-None-Match` named the answer's tag."}
        "400": {$ref: "#/components/responses/Wrong"}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
  /v1/status:
    get:
      operationId: status
      summary: One member's view of the beacon, which a mirror relays. It cannot be verified.
      responses:
        "200":
          description: The margin to a halt, and each member's state.
          headers: &fresh
            Cache-Control: {$ref: "#/components/headers/NoStore"}
          content:
            application/json:
              schema:
                type: object
                required: [chain, view_of, time, state, agreement, round, margin, members]
                properties:
                  chain: {$ref: "#/components/schemas/Hash"}
                  view_of: {type: string}
                  time: {type: string, format: date-time}
                  state:
                    type: string
                    description: >
                      One of waiting, on time, catching up, agreement overdue, agreement stopped and halted.
                      A member without a seat lists no members, and says waiting for a seat, has left or keys replaced.
                  agreement:
                    type: object
                    description: Whether new blocks are being agreed. Rounds go on for some minutes after that stops.
                    required: [state, height, rounds_stop_in_ms]
                    properties:
                      state: {type: string, description: "One of running, overdue and stopped."}
                      height: {type: integer, description: The next block to be certified.}
                      rounds_stop_in_ms: {type: integer, description: How long rounds would go on without a new block. It is 0 in a halt.}
                      since: {type: string, format: date-time}
                      why: {type: string}
                      resume:
                        type: object
                        description: Given when so many of these members must run `tallyglass resume` at that height.
                        properties:
                          needed: {type: integer}
                          candidates: {type: array, items: {type: string}}
                  round: {type: integer, minimum: 0}
                  margin: {type: integer}
                  unseen_committees: {type: array, items: {type: integer}, description: "The committees with unopened rounds in which the member has no seat. `margin` leaves them out, so the true one may be lower."}
                  lost: {type: string, description: "The records that every member which answers has denied, in words. A slow or absent one may still hold them."}
                  held_up: {type: string, description: "The mirror for which the member's first vote waits, and the step that ends the wait, in words."}
                  operator_key_replaced: {type: boolean, description: "The member's seat has got another operator key and has kept its node keys, as after a theft of both."}
                  keeps_old_keys: {type: boolean, description: "The member has not erased its retired node keys, since too few peers have confirmed their handover."}
                  members: {type: array, items: {type: object}}
        "400": {$ref: "#/components/responses/Wrong"}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
  /v1/evidence/{name}:
    get:
      operationId: evidence
      summary: A proof of misconduct, from the member whose status names it
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The proof.
          headers: *fresh
          content:
            application/json:
              schema: {type: object}
        "400": {$ref: "#/components/responses/Wrong"}
        "404":
          description: This server holds no such proof.
          content: *problem
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
  /healthz:
    get:
      operationId: health
      summary: Whether this server holds the newest round, and no round is more than 3 s late
      description: OPTIONS gets the same answer, for load balancers, unless it is a browser's preflight.
      responses:
        "200":
          description: The newest round's number, and how much of the past this server has yet to fetch.
          content:
            application/json:
              schema:
                type: object
                required: [round, missing]
                properties:
                  round: {type: integer, minimum: 0}
                  missing:
                    type: object
                    required: [rounds, commitments, shares, claims]
                    properties:
                      rounds: {type: integer, minimum: 0}
                      commitments: {type: integer, minimum: 0, description: Epochs.}
                      shares: {type: integer, minimum: 0, description: Epochs.}
                      claims: {type: integer, minimum: 0, description: Blocks.}
        "400": {$ref: "#/components/responses/Wrong"}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
  /:
    get:
      operationId: page
      summary: A page for browsers, from mirrors only
      servers: [{url: /}]
      responses: &page
        "200":
          description: The page, in gzip if `Accept-Encoding` names that. It needs no other file.
          headers: *cached
          content:
            text/html:
              schema: {type: string}
        "302": {description: "To the same page without the query, if there was one."}
        "304": {description: "`If-None-Match` named the page's tag."}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
  /live:
    get:
      operationId: livePage
      summary: The same page, which shows only the newest round, and which any site may put in a frame
      servers: [{url: /}]
      responses: *page
  /d/{id}:
    get:
      operationId: drawPage
      summary: The same page, which shows the draw with this ID
      servers: [{url: /}]
      parameters: [*drawID]
      responses: *page
components:
  parameters:
    round:
      name: round
      in: path
      required: true
      schema: {type: string, pattern: "^(latest|[1-9][0-9]*)$"}
    wait:
      name: wait
      in: query
      description: How long to hold the request for what does not exist yet, up to 60s.
      schema: {type: string, example: 30s}
    binary:
      name: binary
      in: query
      description: Selects the binary form, at a URL of its own that any cache may keep.
      schema: {type: boolean, enum: [true]}
  headers:
    ETag:
      description: Follows from the bytes, so servers that give the same bytes agree on it.
      required: true
      schema: {type: string}
    Cache-Control:
      required: true
      schema: {type: string, enum: ["public, max-age=31536000, immutable", no-cache]}
    NoStore:
      required: true
      schema: {type: string, enum: [no-store]}
    Retry-After:
      description: Seconds.
      required: true
      schema: {type: integer, minimum: 1}
  responses:
    Wrong:
      description: The request is wrong, and `detail` says how.
      headers:
        Cache-Control: {$ref: "#/components/headers/NoStore"}
      content: *problem
    Gone:
      description: This mirror does not keep shares so old.
      content: *problem
    NotYet:
      description: It does not exist yet. A round that is due gets 503 instead.
      headers: &retry
        Cache-Control: {$ref: "#/components/headers/NoStore"}
        Retry-After: {$ref: "#/components/headers/Retry-After"}
      content: *problem
    Later:
      description: This server is busy, full or catching up, or has yet to fetch this. Ask another, or later.
      headers: *retry
      content: *problem
  schemas:
    Number: {type: integer, format: int64, minimum: 1}
    Hex: {type: string, pattern: "^([0-9a-f]{2})+$"}
    Hash: {type: string, pattern: "^[0-9a-f]{64}$"}
    Problem:
      type: object
      additionalProperties: false
      required: [title, status, detail]
      properties:
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        chain: {$ref: "#/components/schemas/Hash"}
        overdue:
          type: boolean
          description: The round is due, and has not reached this server. The beacon may be late, or the server cut off.
        held:
          type: integer
          description: With a 503 for `latest`, the newest round that this server holds, or 0. Later ones may exist.
        stamp:
          type: string
          description: |
            A registered draw's stamp, in hexadecimal. It comes with a 503 if the draw's round is overdue, and this server
            cannot know whether that round is out.
    Info:
      type: object
      additionalProperties: false
      required: [chain, genesis]
      properties:
        chain: {$ref: "#/components/schemas/Hash"}
        genesis:
          type: object
          description: See SPEC.md for the rest.
          required: [genesis_unix_ms, period_ms, rounds_per_epoch, members]
          properties:
            genesis_unix_ms: {type: integer, format: int64}
            period_ms: {type: integer, format: int64}
            rounds_per_epoch: {type: integer}
            members: {type: array, items: {type: object}}
    BriefInfo:
      type: object
      additionalProperties: false
      required: [chain, settings, certificate_keys, members]
      properties:
        chain: {$ref: "#/components/schemas/Hash"}
        settings: {type: object, description: The genesis without its members.}
        certificate_keys: {type: array, items: {type: string}}
        members: {$ref: "#/components/schemas/Hash"}
    Round:
      type: object
      additionalProperties: false
      required: [round, due, randomness, proof]
      properties: &round
        round: {$ref: "#/components/schemas/Number"}
        due: {type: string, format: date-time}
        randomness: {$ref: "#/components/schemas/Hash"}
        proof:
          type: object
          additionalProperties: false
          required: [epoch, opening, v, path, header, certificate]
          properties:
            epoch: {type: integer, minimum: 0}
            opening: {$ref: "#/components/schemas/Hex"}
            v: {$ref: "#/components/schemas/Hex"}
            path: {type: array, items: {$ref: "#/components/schemas/Hash"}}
            header: {$ref: "#/components/schemas/Hex"}
            certificate: {$ref: "#/components/schemas/Hex"}
    Transcript:
      type: object
      additionalProperties: false
      required: [round, due, randomness, proof, dealers]
      properties:
        <<: *round
        dealers:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [member, name, commitment]
            properties:
              member: {type: integer, minimum: 0}
              name: {type: string}
              commitment: {$ref: "#/components/schemas/Hex"}
    Shares:
      type: object
      additionalProperties: false
      required: [epoch, commitments, shares]
      properties:
        epoch: {type: integer, minimum: 0}
        commitments: {type: array, items: {$ref: "#/components/schemas/Hex"}}
        shares: {type: array, items: {$ref: "#/components/schemas/Hex"}}
    Seal:
      type: object
      additionalProperties: false
      required: [epochs, pin, evidence]
      properties:
        epochs: {type: array, items: {$ref: "#/components/schemas/Hex"}}
        pin: {$ref: "#/components/schemas/Hex"}
        evidence: {$ref: "#/components/schemas/Hex"}

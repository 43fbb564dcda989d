# XK3: Empty mirrors that listed each other stalled for 45 s at their start

**State:** fixed. **Found by:** a tester. **Test:** `TestAnUpstreamIsAskedForTheGenesisAgainWhileAnotherHangs`

**How it showed.** Real mirrors with empty folders listed each other, and started just before the member that they pinned. They served nothing for 44 to 47 s.

**Cause.** A mirror that lacks the genesis has its port open, and answers nothing. The search for the genesis began again only once every upstream had failed. So the pin, which had refused at once, was not asked until the request to the other mirror had run out.

**Fix.** Each upstream is asked again on its own. Relays share that code.

**Cost.** The search now widens only by the clock, and doubles every 250 ms. A first start with 39 dead upstreams at the head of the list takes 1.5 s more.

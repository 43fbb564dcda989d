# TP3: In a deep halt, `Latest` gives no `StaleError`

**State:** open. **Found by:** a tester. **Test:** none

**How it shows.** With 3 of 4 members paused, both clients say "unavailable" after about 10 s (P38, P45). No value is wrong.

**Cause.** Nobody confirms the halt, so mirrors answer 503, and the clients pass that on though they hold a round. No fix has been tried.

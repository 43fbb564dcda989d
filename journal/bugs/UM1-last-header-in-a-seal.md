# UM1: A colluder passed off a last header as a seal's

**State:** fixed. **Found by:** a review. **Test:** `TestALastHeaderInASealKeepsNoMemberFromATrueHandover`

**How it showed.** As in [UG1](UG1-replaced-plain-block-denies-a-handover.md), one of four real members held a replaced plain block. Its program was altered to put that block's last header into a seal.
Two honest members exited at the true handover, in two runs of two (P16, P24). Agreement went on once they were restarted.

**Cause.** Since UG1, only a seal can end a member. But a hearing checked only the certificate of the seal's next header, and not that this header begins a block.

**Fix** (`newestOf` in `internal/fetch/replaced.go`). A seal whose next header is not the first of a block is ignored.

**Cost.** None.

**What was run.** The test fails without the fix, and passes with it. With the fix, no real member exited, in two runs of two. The reviewer wrote the fix, and a maintainer read it.

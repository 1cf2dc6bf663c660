# A short stall of one cell gave a final `422` to a call that fits `call_bytes`

**Status:** Fixed

**Found by:** the `record` tester, at c1e4fcb.

**How it showed:** After the three hosts of a cell had stood for 0.6 s, calls whose three relayed replies fit the cap were refused for good.

**Cause:** With all members of a cell shunned as relays, its hosts are asked directly, and the call is charged for a reply of each.

**Fix:** Such a refusal is `503`, unless one reply alone passes the cap.

**Test:** `tests/calls/test_stalled_cell.py`.

**Cost:** None.

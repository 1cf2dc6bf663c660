# An interrupted load undoes the run that replaced it

**Status:** Fixed

**Found by:** the `loading` tester, at b4b186c

**How it showed:** A piece lay on a paused node. The user ended the command and ran it again, and the node then applied the old piece.

**Cause:** Nobody settled the piece under its key, and a node served requests whose client had gone.

**Fix:** A first signal waits for the outcome of the writes under way (`Settling`). A node refuses any request but a `GET` or `HEAD` that has
lain unread and whose client has hung up. A command that gives up says that its request may yet apply.

**Test:** `tests/loading/test_load_advice.py`, `test_an_interrupted_load_settles_its_piece_before_it_ends` and
`test_a_write_whose_client_went_while_it_lay_unread_is_not_applied`

**Cost:** A client that closes its side after sending gets `504` from a node that was paused. After a `SIGKILL` or a second signal, a piece
that a node had read before it paused can still apply until its deadline.

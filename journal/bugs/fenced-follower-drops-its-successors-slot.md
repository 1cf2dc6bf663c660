# A paused follower dropped its successor's slot

**Status:** Fixed.

**Found by:** the follow tester.

**How it showed:** The successor stopped until `--copy-again`.

**Cause:** The fence came before the connection was opened. `Follower::forget` did not look at its ticket either, which was found by reading
and has no test.

**Fix:** `PgSlot::claim` marks its connection, fences, and then ends the connections of earlier claims. `forget` removes only a record with
its own ticket.

**Test:** `test_a_paused_follower_spares_the_slot_of_its_successor` in `tests/follow/test_postgres_server.py`.

**Cost:** One more save at each connection.

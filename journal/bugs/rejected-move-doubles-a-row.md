# A rejected update from Debezium that moved its row left it twice

**Status:** Fixed

**Found by:** the design review tester, at 3032c238.

**How it showed:** After the next update, the payment lay under both accounts.

**Cause:** All changes of a bad message were dropped, though no later one names the old key.

**Fix:** The row leaves its old key all the same, as it does for PostgreSQL.

**Test:** `test_a_rejected_move_leaves_the_old_key`.

**Cost:** None.

The tester's script now ends in a stop, as it does not state the identity. A copy with `--replica-identity=full` gives the right rows, and the review tester found it as strict.

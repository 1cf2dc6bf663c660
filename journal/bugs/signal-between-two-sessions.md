# A signal between two sessions left half a transaction

**Status:** Fixed in 0.10.0.

**Found by:** the tester of loads and followers.

**How it showed:** The follower exited with 0, and calls got `503`.

**Cause:** Only a stream within a transaction put the signal off.

**Fix:** Every way out at a signal completes the transaction, as `--end` does, or exits with 1.

**Test:** `test_a_signal_between_two_sessions_completes_it`.

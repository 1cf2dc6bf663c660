# A pipe calls rows that it has just stored "already there"

**Status:** Fixed in 0.9.0. [A table has one counter of turns](../a-name-is-one-file.md#turns), and a refused piece is sent again under its key. See `test_a_pipe_counts_the_rows_of_a_piece_that_it_sent_again`. The rest of this page describes 305858cc.

**Found by:** the tester of the loading fixes.

**How it showed:** Of two replacing pipes with one first key, one printed "6 inserted, 53 already there" for 59 new rows. The table was right.

**Cause:** One partition refuses the [turn of a piece](late-piece-undoes-a-repeated-load.md), and the others store their shares. The piece is sent again as a new write, and the first counts are dropped. By the code, a write between the two tries is undone.

**Fix:** None was built. The repeat cannot keep its Idempotency-Key, as the turn is part of its fingerprint. Without turns, a late piece would again undo a finished load, which is worse.

**Test:** `test_a_pipe_counts_the_rows_of_a_piece_that_it_sent_again`, which is expected to fail.

# An update that left a long text alone was stored with an old text, dropped, or doubled

**Status:** Fixed.

**Found by:** the follow tester.

**How it showed:** After a rejected update, the next one kept the old text. A row that had expired did not return. A moved row was in two
partitions while no follower ran.

**Cause:** The text was taken from the stored row, which need not be the source's previous one.

**Fix:** Unless it surely is, the whole present row is read from the source, and a move erases first. To demand the full identity instead
would have stopped tables that work.

**Test:** `test_an_update_after_a_rejected_one_has_its_text` and the others of its file, `test_postgres_long_texts.py`.

**Cost:** Up to three round trips to PostgreSQL for each such update: 10,000 moves took 4.8 s over loopback, in one run on a busy machine.
The row can be ahead of the log for a while.

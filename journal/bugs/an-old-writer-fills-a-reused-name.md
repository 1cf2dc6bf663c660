# Once a new column takes a renamed one's name, old writers fill the new one

**Status:** Fixed in 0.10.0.

**Found by:** a review of the known issues.

**How it showed:** After `total` became `cents` and a new `total` was added, a writer that still sent `total` left `cents` null.

**Cause:** A request does not say which names it knows.

**Fix:** Only the operator can know whether a writer still uses the old name. So giving the former name of a column that is not dropped to another gets `409 breaks_writer`, unless the request has `reuse_names=true`.

**Test:** `test_an_old_writer_does_not_fill_the_column_that_took_its_name`, `test_a_name_is_reused_on_the_operators_word`. Five tests that reuse a name on purpose now pass the flag, and so must two reproductions of other bugs: that of a service that got another column, and that of a rollback that took rows in another order.

**Cost:** A migration that reuses or exchanges names needs the flag.

**What failed:** On paper, refusing rows that have the reused name but not the renamed column. That stops new writers that leave out their nulls, for ever, and misses an exchange of two names, where a row has both.

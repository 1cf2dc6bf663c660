# The rotation job lost a packed file's last row

**Status:** Fixed

**Found by:** the clients tester

**How it showed:** A last row without a line end was never stored.

**Cause:** `--last-line=skip` also cut files that cannot grow.

**Fix:** It leaves packed files whole, and `load` names each file whose line it leaves out.

**Test:** `test_a_skipped_line_is_named_and_stored_once_it_is_packed`

**Cost:** None.

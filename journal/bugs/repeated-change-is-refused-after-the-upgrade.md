# The repeat of a keyed `PUT` got `400` after the upgrade, though it had been carried out

**Status:** Fixed.

**Found by:** the `upgrade` tester, at c1e4fcb.

**How it showed:** b4b186c took a principal with 1,001 names under a key. After the upgrade its repeat got a final `400`. So did a schema with a field twice.

**Cause:** The body was parsed, by stricter rules, before its key was looked up.

**Fix:** If the body of a `PUT` of a principal or table is bad, and the catalog has its key with the same fingerprint, it gets the first answer and changes nothing.

**Test:** `test_a_change_that_is_now_refused_gets_its_first_answer_and_changes_nothing`.

**Cost:** None.

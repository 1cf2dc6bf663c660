# A row whose ignored field names a column is refused as a header

**Status:** Open

**Found by:** the reviewer of the fixes of `load`

**How it showed:** Under `email,channel` with `--unknown-columns=ignore`, the row `b@x.org,email` needs `--headers=keep`. 0.7.0 loaded it.

**Cause:** It has the shape of [a title above the real header](title-is-taken-for-the-header.md), such as `Account,HQ` above `Parent,Account`.

**Fix:** None. The refusal stays, since the misread title erased another client's row.

**Test:** `test_a_value_may_be_the_name_of_a_column`, which is expected to fail.

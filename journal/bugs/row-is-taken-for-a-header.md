# A row whose ignored field names a column is refused as a header

**Status:** Open

**Found by:** the reviewer of the fixes of `load`

**How it showed:** Under `email,channel` with `--unknown-columns=ignore`, the row `b@x.org,email` needs `--headers=keep`. 0.7.0 loaded it.

**Cause:** It has the shape of [a title above the real header](title-is-taken-for-the-header.md), such as `Account,HQ` above `Parent,Account`.

**Fix:** None is possible that keeps titles. `email,channel`, `a@x.org,phone`, `b@x.org,email` is a header and two rows. `Account,HQ`, `Period,Q1`, `Parent,Account` is two lines of a title and a header. In a table of one text column they differ only in words that mean nothing to the reader, so any rule reads both alike. To load the first is to store `Period` and `Parent` as keys of the second, or to delete those. So both are refused, and `--headers=keep` is named.

**Test:** `test_a_value_may_be_the_name_of_a_column`, which is expected to fail.

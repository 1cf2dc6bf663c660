# Rows with a short text in neighbouring columns can get one `_digest`

**Status:** Fixed in 0.7.0 by [sources](../sources.md), and tested in `tests/loading/test_bodies.py`. The rest of this page is from before that.

**Found by:** the `outside` tester, at b4b186c

**How it showed:** `400,,50,1` and `,403,50,1` collide. The second gets `409`, and deleting it removes the first.

**Cause:** XXH3 of up to three bytes takes a neighbouring seed for a neighbouring input.

**Fix:** Stored digests must not change, so the two still collide, and the second file is refused whole and told to give a `source`. That is seen by a second
hash, of each stored row that is found and now also of the whole file in its [claim](../sources-of-rows.md#claims). So it holds after an update, and for loads at the same moment.
An updated row of a file without a claim still hides it.

**What is left:** Only files of releases before 0.4.0 can lose a row. Once the one row that differs has been updated, its old values are stored nowhere but in the digest, and that is equal. The check could only refuse
every such file that has an updated row with a short text beside an empty column. Those are common, and two files that are equal but for such a pair of values are not, so that would be the worse bug.

No fix can prevent that loss without such refusals. In one history an earlier release loads `400,,tea`, and in another `,403,tea`. In both, the row is then updated to `5,5,tea`. The table is the same, and deleting the first
file must remove the row in one history and keep it in the other. If the update has left the pair itself alone, the stored row would show the
difference. The check gets only hashes of stored rows, and one for that case has not been tried.

The refusal of the second file stays too. An earlier release may have stored either file under that digest, so each must still get it. Another hash for new tables alone would need every
`load` to know of it, since the command numbers the later pieces, and an older one would store a file twice.

**Test:** `tests/loading/test_sources.py`, `test_a_row_with_anothers_digest_neither_deletes_nor_replaces_it`; `tests/test_source_claims.py`,
`test_a_row_with_anothers_digest_is_told_from_it_after_an_update`. `test_rows_with_short_texts_in_neighbouring_columns_get_two_digests`, which wants no refusal, is expected to fail.

**Cost:** Every row of such a table is hashed twice when it is read. Not measured by itself.

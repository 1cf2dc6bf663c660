# Two text keys of PostgreSQL become one row

**Status:** Fixed in 0.9.0 by [copying anew on doubt](../postgres-copies.md): every mirror begins with a copy, whose note has the forms of all its keys. See `test_two_texts_do_not_become_one_key` in `tests/follow/test_followed_values.py`, and for older feeds `tests/upgrades/test_old_feeds.py`.

**Found by:** the export tester.

**How it showed:** `7` and `007` were one row in an `int64` key, and deleting one erased the other.

**Cause:** The unique index there compares texts, and the key here their values.

**Fix:** A text that a unique index has must be the plain spelling of its number, or it is a bad record. A time or a boolean has no one
spelling that most sources use, so the first key settles it, and the proof keeps it (`PgKeySpellings`). A follower without a proof learns the
spellings from the source's rows, those of an old feed's numbers too, and stops if two of them are one key already. Where those rows differ,
both spellings must stay readable, and only a look-up of each new key could find a twin.

**Test:** `test_two_texts_do_not_become_one_key` in `tests/follow/test_followed_values.py`, `KeySpellings.*`, and
`test_a_follower_without_a_proof_lets_no_two_texts_become_one_key` in `tests/upgrades/test_old_feeds.py`, whose mixed case is expected to
fail.

**Cost:** A new copy of padded ids, or of times in several offsets or layouts, needs a column of strings, even if no two of them are equal.
A table with such a key is read once at a start without a proof. If its spellings are mixed, it is read again with a hash of each key in
memory. The proof has a new field.

**What failed:** A stop for every source with mixed spellings. It ends feeds that have no twin, and `--copy-again` is no way on, since a new
copy refuses those keys. To keep the hashes of all keys while following was not tried: its memory has no bound, and each start would scan the
source.

# `--propose-schema` merges 4599.1 and 4599.10 after 4,096 other codes

**Status:** Open

**Found by:** the files tester, at e132d73b.

**How it showed:** It proposed a decimal column, in which both are one value.

**Cause:** `is_second_spelling` gives up once its map is full.

**Fix:** None has been tried.

**Test:** `test_a_proposal_keeps_two_codes_apart_after_many_others`, which is expected to fail.

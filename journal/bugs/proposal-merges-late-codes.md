# `--propose-schema` merges 4599.1 and 4599.10 after 4,096 other codes

**Status:** Fixed

**Found by:** the files tester, at e132d73b.

**How it showed:** It proposed a decimal column, in which both are one value.

**Cause:** `is_second_spelling` gives up once its map is full.

**Fix:** Past that many, a column is a string if a fraction that ends in a zero has more decimals than another, since only then can two be one value.

**Test:** `test_a_proposal_keeps_two_codes_apart_after_many_others`

**Cost:** A long column with both `1.5` and `2.50` is proposed as a string.

# A float16 that is too coarse for a decimal column is stored

**Status:** Fixed

**Found by:** the files tester, at e132d73b.

**How it showed:** 1234.56 in Parquet was stored as 1235.00, where a float32 is refused.

**Cause:** It is widened to 32 bits before `is_too_coarse`.

**Fix:** The check takes the precision of the file's type.

**Test:** `test_a_coarse_half_float_is_refused`

# `tallyhost test` merged the first rows of sample files that start alike

**Status:** Fixed.

**Found by:** the tester of the loading fixes, at 098f4d9.

**How it showed:** Two samples of two rows each, for a table without a key, gave three rows if their first rows were equal.

**Cause:** Samples get no check of their source.

**Fix:** A sample whose rows are numbered by their content is refused if some of them are stored and others are new.

**Test:** `tests/sdk/test_samples_that_start_alike.py`.

**Cost:** A sample that has grown from another is refused too, until that one is left out.

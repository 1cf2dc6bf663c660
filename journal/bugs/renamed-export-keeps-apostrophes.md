# A renamed CSV export was loaded with its apostrophes

**Status:** Fixed in 0.10.0.

**Found by:** the reviewer of the project's admitted faults.

**How it showed:** `+15550100` became `'+15550100`.

**Cause:** An export was known by its file's name.

**Fix:** The commands refuse an apostrophe before `=`, `+`, `-` or `@` until `--apostrophes` says what it is.

**Test:** `test_an_apostrophe_before_a_formula_needs_an_option`.

**What is left:** A body over HTTP is read as it is.

# `tallyhost test` counted two equal files once

**Status:** Fixed

**Found by:** the clients tester

**How it showed:** Two sample files with the same bytes gave an answer over 8 of their 16 rows.

**Cause:** Each was written as a body that is known only by its bytes.

**Fix:** Each file is a source of its own.

**Test:** `test_samples_that_start_alike_are_counted`

# Following PostgreSQL again after `--end` kept deleted rows and doubled moved ones

**Status:** Fixed.

**Found by:** the connectors tester.

**How it showed:** The table had four rows for two, and the follower was current.

**Cause:** `--end` left no trace, and a first copy only adds rows.

**Fix:** It leaves a record `ended:NAME`, and a new source is refused until `--copy-again`. `source forget`, of that record or of a running
source, is the user's word that the rows shall stay, and they do. To refuse every table with rows would need the right to read, and stop
tables that have other writers.

**Test:** `test_an_ended_source_needs_a_new_copy` in `tests/follow/test_postgres_gaps.py`.

**Cost:** That record counts as another source until it is forgotten.

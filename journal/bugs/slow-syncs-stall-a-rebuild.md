# Where syncs take 100 ms, a rebuild or a base takes minutes

**Status:** Fixed

**Found by:** the checker of the promises, on a disk that other work filled with syncs.

**How it showed:** A few megabytes took minutes. Under a small `archive_log_bytes`, each base was spoilt before it was whole.

**Cause:** Each file of a copy was synced by itself, one after another.

**Fix:** A base stores up to twelve small files at once beside its three groups, and a rebuild syncs eight together.

**Test:** `tests/archive/test_slow_syncs.py`.

**Cost:** Up to 2 MiB and twelve threads for a base, and eight threads for each copy. With syncs of 100 ms and about 230 files in 37 groups, a base took 20 s in place of 41, and a rebuild 28 s in place of 39, in single runs on a busy machine. Each group still costs several syncs in turn.

**What failed:** Weighed, not built: one `syncfs`, which would wait for all that others have written to that disk.

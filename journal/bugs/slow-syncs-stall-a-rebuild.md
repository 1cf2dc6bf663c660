# Where syncs take 100 ms, a rebuild or a base takes minutes

**Status:** Open

**Found by:** the checker of the promises, on a disk that other work filled with syncs.

**How it showed:** A few megabytes took minutes. Under a small `archive_log_bytes`, each base was spoilt before it was whole.

**Cause:** By reading, each file of a copy is synced by itself.

**Fix:** None has been tried. Syncing a copy's files together is the first thing to try.

**Test:** None yet.

**Cost:** None.

**What failed:** Nothing.

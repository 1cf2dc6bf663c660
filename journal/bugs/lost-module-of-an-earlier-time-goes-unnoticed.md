# The loss of an earlier version's module goes unnoticed after a restart

**Status:** Open.

**Found by:** the archive tester, at 3032c238.

**How it showed:** An earlier time was refused, and `status` had no warning.

**Cause:** The audit knows only the modules that its own writer stored.

**Fix:** None has been tried.

**Test:** None in the repository yet.

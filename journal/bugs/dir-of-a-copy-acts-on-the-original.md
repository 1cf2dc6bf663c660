# A command with the `--dir` of a stopped copy acts on the original

**Status:** Fixed

**Found by:** the operations tester, at b4b186c

**How it showed:** `table drop --dir trial` dropped the original's table.

**Cause:** Both folders have the same URLs and token.

**Fix:** With `--dir`, a URL at which a node of another folder listens is left out.

**Test:** `tests/disks/test_copied_folders.py`, `test_a_command_for_a_stopped_copy_leaves_the_original_alone`

**Cost:** A look through `/proc` for each node that is not running.

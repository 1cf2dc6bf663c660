# Removing a folder stopped at a file that another thread had just removed, and reported success

**Status:** Fixed.

**Found by:** the `races` tester, at b4b186c.

**How it showed:** A drained node kept blocks of a dropped table after a purge.

**Cause:** `remove_all` gives `ENOENT` for a vanished entry too, and that was taken for a missing folder.

**Fix:** It is repeated until the folder itself is gone. A replica's folder that cannot be removed is tried again while purges wait.

**Test:** `PosixRoom.AFolderIsRemovedWholeWhileAnotherThreadRemovesItsFiles`.

**Cost:** None.

# A backup ended well and could not be restored, because a second one shared its folder

**Status:** Fixed.

**Found by:** the `storage` tester, at b4b186c.

**How it showed:** Two runs started together on one new folder. One exited with 0, and `restore --check` refused the folder.

**Cause:** The command saw that the folder was empty, but did not claim it.

**Fix:** It claims the folder by making `groups` in it, which only one can do.

**Test:** `test_of_backups_that_start_on_one_folder_only_one_goes_on`.

**Cost:** None.

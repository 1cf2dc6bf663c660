# `load` left out objects with two slashes in a row, and succeeded

**Status:** Fixed

**Found by:** the contracts tester

**How it showed:** Two of three CSV files were counted as one file with another extension.

**Cause:** The folder with the empty name was not found again. An object with a folder's name was passed over too.

**Fix:** The first is refused by its name, and the second is loaded.

**Test:** `test_a_key_with_two_slashes_is_refused`, `test_an_object_with_the_name_of_a_folder_is_loaded`

# `load` skipped a named object of S3 that was also a folder

**Status:** Fixed.

**Found by:** the clients tester.

**How it showed:** Only the files below it were stored.

**Cause:** The listing of a prefix lacks the object of that name.

**Fix:** It is asked for by name.

**Test:** `test_a_named_object_is_loaded_with_the_folder_of_its_name`

**Cost:** One more request for a folder that is named like a file.

# `load` and `table delete --rows` take a title for the header

**Status:** Fixed

**Found by:** the files tester, at e132d73b.

**How it showed:** With `--unknown-columns=ignore`, a title such as `Account,HQ,,` made a deletion erase another client's row, and a replacing load null stored values. Both exited with 0.

**Cause:** `find_header` stops at the first line that names all needed columns, and these need only the key. `CsvShapes::is_header` then misses the real header.

**Fix:** Where the header has fields that name no column, one of the first 50 lines that names as many columns is refused as another header.

**Test:** `test_a_deletion_takes_no_title_for_the_header`, `test_a_load_takes_no_title_for_the_header`

**Cost:** An early row whose values are such names needs `headers=keep`.

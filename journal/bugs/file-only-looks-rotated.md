# A file that only looks rotated is stored again

**Status:** Fixed.

**Found by:** a reviewer of earlier fixes.

**How it showed:** Under `--if-changed=rotated`, rows were doubled after `sed -i.bak`, after a touch beside a longer copy, and, without
`--if-alike=copy`, when a file was read while half rewritten.

**Cause:** Each leaves the names, inodes and times of [a rotation of logs that open alike](new-log-passes-for-a-grown-one.md).

**Fix:** Nothing tells them apart, so by [one rule](../alike-logs.md) the load stops, and names `--same-log` and `--new-log`.

**Test:** `test_a_file_that_only_looks_rotated_is_stored_once`.

**Cost:** A true rotation that leaves those files stops too, unless the job gives `--new-log`. It needs level 2.

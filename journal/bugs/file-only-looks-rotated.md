# A file that only looks rotated is stored again

**Status:** Open.

**Found by:** a reviewer of earlier fixes.

**How it showed:** Under `--if-changed=rotated`, rows were doubled after `sed -i.bak`, after a touch beside a longer copy, and, without
`--if-alike=copy`, when a file was read while half rewritten.

**Cause:** Each leaves the names, inodes and times of [a rotation of logs that open alike](new-log-passes-for-a-grown-one.md).

**Fix:** None. No rule can tell them apart. To take the first two for growth loses a new log's rows, and to refuse the third stops jobs that
0.7.0 ran.

**Test:** `test_a_file_that_only_looks_rotated_is_stored_once`, expected to fail.

**Cost:** None.

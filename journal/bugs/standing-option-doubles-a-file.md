# `--if-changed=rotated` doubles a corrected file

**Status:** Open

**Found by:** the known-bugs tester

**Test:** `test_the_rotation_job_doubles_no_corrected_file`, which is expected to fail

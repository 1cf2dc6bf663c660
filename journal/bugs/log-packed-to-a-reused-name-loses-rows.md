# A log that is packed to a reused name loses its opening rows

**Status:** Fixed.

**Found by:** a tester of the fixes.

**How it showed:** Each day a log was loaded, packed to `a.csv.1.gz` and loaded again, with `--if-changed=rotated
--if-alike=copy`. Days with the rows a / a / a, b stored a, a, b, b, without an error. Before da4550d0, b was doubled but no a was
lost: that fix made this case worse.

**Cause:** By reading: the new archive begins with the rows of the last, so it passes for that one, grown, and the log is not marked
as renamed. `was_moved_to` then discards the archive as evidence, and the next log passes for grown too.

**Fix:** By [one rule](../alike-logs.md), a name that rotations reuse proves nothing. The archive is known by its rows and time, and a log that repeats all of it stops the load until the user answers.

**Test:** `test_a_log_may_be_packed_to_a_reused_name`.

**Cost:** That stop. It needs level 2.

# A log that is packed to a reused name loses its opening rows

**Status:** Open.

**Found by:** a tester of the fixes.

**How it showed:** Each day a log was loaded, packed to `a.csv.1.gz` and loaded again, with `--if-changed=rotated
--if-alike=copy`. Days with the rows a / a / a, b stored a, a, b, b, without an error. Before da4550d0, b was doubled but no a was
lost: that fix made this case worse.

**Cause:** By reading: the new archive begins with the rows of the last, so it passes for that one, grown, and the log is not marked
as renamed. `was_moved_to` then discards the archive as evidence, and the next log passes for grown too.

**Fix:** None has been tried. Dated names avoid it.

**Test:** `test_a_log_may_be_packed_to_a_reused_name`, expected to fail.

**Cost:** None.

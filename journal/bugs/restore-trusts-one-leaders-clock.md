# `restore --to` trusted one leader's clock while the catalog had no leader

**Status:** Fixed.

**Found by:** the review of the known issues.

**How it showed:** From the code: without a leader there is no round and no comparison of clocks. Any date within that stretch was believed, so a leader that was 20 s slow put a write 20 s early.

**Cause:** A command's date was checked only against the two points around it.

**Fix:** Epochs run with the time and otherwise only jump ahead, so a command's epoch bounds its date. One outside the bounds is moved to them. Where a jump leaves a fast clock and a right one alike, the times between are refused as undated. It needs no new format, and so also serves earlier archives.

**Test:** `interval_test.cc`. It was not shown on real nodes.

**Cost:** Those refusals, only in a stretch of over 2 s without a round in which the epochs jumped.

**What failed:** To mark every stretch without a leader as undated, as proposed, would refuse the seconds around every failover. A stretch in which all nodes were down still goes by the dates of the leaders.

# A right `additive` mark with a member that nothing adds to misses deadlines after a deploy or restart

**Status:** Fixed

**Found by:** the call fix tester, in the fix of [marks that are wrong only on rare rows](../rare-rows.md).

**How it showed:** Over 16 M rows on one core, 8 of 24 calls got `504` after a deploy. b4b186c answered each within 16 ms.

**Cause:** An answer is held until its whole window has been scanned four times, once for each argument, and the record of that is lost with each deploy and restart.

**Fix:** A habit's rows are checked where its slices are made ahead: before a deploy goes live, before a planned change of leader, after a restart and on followers. Any other
order that lacks a check gets the plain run, and the check follows it.

**Test:** `test_a_deploy_under_a_member_that_nothing_adds_to_misses_no_deadline`.

**Cost:** A deploy or a hand-over waits for those checks too, within `slicing_patience`. A window that is no habit, and is too long for a plain run, is still refused until its check has ended.

**What failed:** The test ran beside other clusters at first. On a machine with 1.5 to 3.5 busy threads for each core it failed four times of four: once with one `504` after the deploy, and three
times with a `504` in every round for one of the eight questions before it, whose check was probably still waiting. It judges deadlines, so it now runs with the serial tests.
The tester of the calls' mends saw that it still fails without the fix, and that its warm-up ended while up to five questions ran plainly. On that tester's advice it now warms until none does.

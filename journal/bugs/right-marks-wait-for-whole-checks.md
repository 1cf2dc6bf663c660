# A right `additive` mark with a member that nothing adds to misses deadlines after a deploy or restart

**Status:** Open

**Found by:** the call fix tester, in the fix of [marks that are wrong only on rare rows](../rare-rows.md).

**How it showed:** Over 16 M rows on one core, 8 of 24 calls got `504` after a deploy. b4b186c answered each within 16 ms.

**Cause:** An answer is held until its whole window has been scanned four times, once for each argument, and the record of that is lost with each deploy and restart.

**Fix:** None was tried. The check should run where slices are made ahead, and a window that has to be scanned anyway should be answered from the plain run. The earlier fix stays, since it ended wrong answers.

**Test:** `test_a_deploy_under_a_member_that_nothing_adds_to_misses_no_deadline`, which is expected to fail.

**Cost:** None.

# The join trial still refuses a difference of doubles if the reducer divides or rounds it

**Status:** Fixed

**Found by:** the author tester, at d0bcc98. The fix 370f625 of trial-refuses-a-difference-of-doubles.md is incomplete: 0.4.0 answers these calls.

**How it showed:** The stage of that bug adds payments to a local `double`, subtracts refunds, and skips the card that its argument names. It joins nothing. If its reducer answers the margin, `net / gross`, it gets `500 wrong_join` for 10 of 30 ids with 12 digits, 27 of 30 with 13, all 30 with 14, 9 with 15 and 29 with 18, and for none with up to 11.
If it answers `llround(net)`, 3 of 30 ids with 14 digits and 2 of 30 with 15 are refused. 0.4.0 refuses none, and a module that it built is refused by the new nodes just as often.

A fixed fee, `net += 0.3` for each payment and `net -= 0.3` for each refund, is refused on every call, with any arguments. 0.4.0 does that too.

**Cause:** The controls are compared byte for byte, but only after the reducer. With payments alone the margin is exactly 1, and with refunds alone it is `null`, so the rounding of their sums never shows, though the merged partials differ. For the fee, both tables have equally many made-up rows in the first set, so the exact result is 0 and any rounding is more than 1e-9 of it.

**Fix:** On the further sets the controls compare the merged partials, which no reducer can hide. A difference must also show [with the large numbers on one side alone](trial-refuses-a-packed-key.md), where they cannot cancel out, and with unequal counts of rows on the sides.

**Test:** `test_a_margin_is_answered_whichever_id_it_is_given` and `test_a_fixed_fee_net_of_refunds_is_answered` in `tests/joins/test_ratios_of_two_tables.py`. The short id is the control.

**Cost:** More runs, only where the first two placements differ. A wrong join by a number above 100,000 is missed if one table's partial depends on its partitions in any way.

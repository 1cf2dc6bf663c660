# An order that was repeated for its whole tallies could abridge again

**Status:** Fixed.

**Found by:** the `known` tester, at b4b186c.

**How it showed:** `Slices.FamiliesThatStartTogetherGiveWhatAScanGives` allows one repeat in a burst, and failed at seeds 381 and 692. At 692 one order needed two. At 381 two orders needed one each,
which is as designed, since both had abridged before either failed. No answer was wrong.

**Cause:** The family noted the failure under the order's estimated size, and other orders could change that estimate or clear the note before the repeat came.

**Fix:** The family remembers the window itself, and its next order does not abridge.

**Test:** `Slices.OneRepeatOfAnOrderIsEnough`. It passed 1,400 seeds, and without the fix it fails at 692. The older test is as it was.

**Cost:** None is known.

# The Python client sent an option of `None` as text

**Status:** Fixed.

**Found by:** the clients tester.

**How it showed:** With `source=None` a second equal sale was dropped. `null=None` made null of the text "None".

**Cause:** Options went to `urlencode` as they were.

**Fix:** They are left out.

**Test:** `test_an_option_of_none_is_not_sent`

**Cost:** None.

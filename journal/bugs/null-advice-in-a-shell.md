# The advice `--null=\N`, pasted into a shell, made every `N` a null

**Status:** Fixed.

**Found by:** the connectors tester, at eff5589.

**How it showed:** `load` refused an export of PostgreSQL and advised `--null=\N`. The shell passed that on as `--null=N`, so the nulls were stored as the text `\N`, and each real `N` as a null, with exit status 0.

**Cause:** The command quoted two of its three pieces of advice for the shell.

**Fix:** It prints `--null='\N'`. No other advice has a character that a shell reads.

**Test:** `test_the_advice_for_an_escaped_null_can_be_pasted` in `tests/loading/test_pasted_advice.py`.

**Cost:** None.

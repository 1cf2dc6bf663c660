# An export as NDJSON printed `_digest` without quotes

**Status:** Fixed.

**Found by:** the connectors tester.

**How it showed:** Readers that round to 53 bits got another key.

**Cause:** Only the reader of a key's rows quoted it.

**Fix:** The export does too.

**Test:** `test_a_digest_is_exported_in_quotes` in `tests/export/test_reading_exports.py`.

**Cost:** A program that reads such files now gets a string.

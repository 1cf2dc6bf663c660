# Refusals told a mere caller the other columns of a table, and a count of its rows

**Status:** Fixed.

**Found by:** the tester of services.

**How it showed:** "a partial has 137 keys", and "the table has only site, salary, leaves_on", to a token that got `403` for the schema.

**Cause:** Only `Server-Timing` and receipts hid their counts.

**Fix:** Without the right to read a service's tables, a `422 budget`, a `500` and a `503 no_memory` have their reason and the call's id, and the log has the detail. A service's own `fail("why")` is still shown. The log also hides a token that was given as a service's name, or in capitals.

**Test:** `test_a_refusal_tells_of_the_table_only_those_who_may_read_it`, `test_no_log_has_a_token_that_was_given_as_a_name`.

**Cost:** Such callers need an operator for the details.

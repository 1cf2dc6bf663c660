# A call's id outlasted the rights that the call had needed

**Status:** Fixed.

**Found by:** the tester of clients, and the tester of services.

**How it showed:** `GET /v1/calls/ID` gave the rows after `read` or `call` had been taken away. A replay gave those of table `Sec` to a principal that could only read a later `sec`. The console kept a receipt on its page.

**Cause:** A result recorded only its principal, and a replay looked its names up again.

**Fix:** From level 4, a result records its service, or its query's tables. Reading it, its receipt or a query's replay checks them. The console asks again for what it shows.

**Test:** `test_lost_rights.py`, which fails for a new endpoint that it does not know; `test_a_replay_needs_the_table_that_was_read_and_not_its_namesake`; `test_look_ups_leave_the_page_with_the_rights`.

**Cost:** Those names in each stored result. Results from before `upgrade finish` [have none](old-result-outlasts-its-rights.md).

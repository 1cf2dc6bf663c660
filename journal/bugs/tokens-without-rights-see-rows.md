# A token without rights saw values of rows and exact counts

**Status:** Fixed.

**Found by:** the `guards` and `known` testers, at b4b186c.

**How it showed:** `/v1/cluster` quoted a service's failure with a card's number, and gave the rows of each partition. `/metrics` rose by
just the rows that a call matched.

**Cause:** The state and the metrics were taken to be harmless.

**Fix:** The state names the failed check, and only the log and `tallyhost test` quote the service. Rows, sizes, loads and every series of
rows need `read` on `*`. Series of bytes and times are still shown, and tell roughly how much work there is.

**Test:** `tests/access/test_disclosure.py`, the first two tests.

**Cost:** A scraper needs `read` on `*` for the series of rows.

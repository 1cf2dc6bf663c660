# Several windows, the latest rows and calendars

## Windows

Movers and velocity need two or three windows of one snapshot. In 0.6.0 the function took the cut as an argument, so every call was a new family of slices: 636 ms warm for 14 days of 10 M payments.

| Option | Outcome |
|---|---|
| One round for each window | Possible already, but each round has its own snapshot, and a ranking across them needs whole tallies at the coordinator |
| Tell `row` its window | The slices of one function could not be shared between windows |
| **Run the unchanged stage once for each window on the host, and join the tallies by key** | 67 ms on the old slices and 29 on the stored tree, on a shared machine. The join stays on the host, so the wire, the relays and the gate see one partial |

All windows list the same keys, and a top has one order for all. Separate lists would have needed a second rule for rankings that name two windows.

## The latest rows

A `LocalTop` keyed by the row would fail for equal rows in two partitions, and any tally of rows would fill the slices. `LatestRows` is a top by `Max` whose score is a cell of the row, so a host's own winners suffice.
If that cell is of the order column, the host reads about 256 rows for each that is wanted ([fewer for large counts](sql-speed.md#the-first-rows-of-a-table)), and looks further back until it has enough. It adds the row as stored, because the search would be wrong if the function could change the time.

The latest 20 payments of a merchant with one row in a thousand took 51 ms in 0.6.0, 15 by this search, and 4 to 8 with an index on the merchant.

## Calendars

| Option | Outcome |
|---|---|
| The zone's rules inside the guest | Not built: a change of the law would need every service built again |
| `row` asks the host for the local day | Not built: stored slices would depend on one machine's `tzdata`, and each zone would have its own |
| **`row` adds up quarters of an hour, and the reducer asks for offsets** | All zones and units share the slices. Thirty days take 5.7 ms, against 3.7 for hours with one zone's rule written by hand |

A local midnight inside a quarter, as in Liberia until 1972, ends the call.

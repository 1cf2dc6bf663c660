# The promises, before and after the fixes of 0.4.0

The ids, and the checker, are those of [the check of 0.3.0](promise-check-0.3.md). "Held" means only that these checks saw no violation. A promise that a known issue
breaks counts as broken, even where no record showed it. The two testers matched issues to ids by their own reading, so the columns differ for some issues that did not change.

| | At c1e4fcb, by the record tester | At 19dbda9, by the promise tester |
|---|---|---|
| Random records | 14, with 2.96 M checks | 13, of 25 to 150 s of faults each |
| Also | the directed checks, records of results, and 16 tests of known issues | the directed checks, full disks, holds of backups, and upgrades from b4b186c and 0.3.0 |
| Held, broken, not checked | 60, 16, 1 | 61, 14, 2 |

The faults at 19dbda9 included 58 losses of unsynced bytes, 33 kills, 23 reboots, 22 pauses, 20 losses of power, 31 one-way cuts and 10 faults aimed at a promotion. One record had 1,200 partitions. An
earlier one, at 07518f0, had 24 nodes, and none had 50. No record lost a confirmed row or had a wrong answer. The tester found [one bug](bugs/backup-saves-a-later-catalog.md) by a check of its own.

The checker has its original, stricter B2 again. It accepts more in one place: while every clock is 500 days back, `status` may warn about the time of expiry. The two violations of V1 below are from before that change.

Four small fixes came after 19dbda9. Testers of the last fixes also found more bugs, now among the known issues, which break E1, R3 and V6, though this table shows those as held.

| Id | c1e4fcb | 19dbda9 | Checks / violations at 19dbda9 |
|---|---|---|---|
| D1 | held | held | 56853 / 0 |
| D2 | held | held | 2982 / 0 |
| D3 | broken | broken | 14533 / 0 |
| D4 | broken | held | 3890 / 0 |
| D5 | held | held | 16477 / 0 |
| F1 | held | broken | 38978 / 0 |
| F2 | held | broken | 24053 / 0 |
| F3 | held | broken | 72316 / 0 |
| F4 | held | held | 38322 / 0 |
| O1 | held | held | 13448 / 0 |
| O2 | held | held | 39746 / 0 |
| O3 | held | held | 1165 / 0 |
| O4 | held | held | 1855 / 0 |
| O5 | broken | held | 183 / 0 |
| K1 | held | held | 38978 / 0 |
| K2 | held | held | 358578 / 0 |
| K3 | held | held | 81658 / 0 |
| K4 | held | held | 14164 / 0 |
| K5 | held | broken | 35257 / 0 |
| K6 | held | held | 932 / 0 |
| K7 | held | held | 40152 / 0 |
| K8 | held | held | 3292 / 0 |
| K9 | broken | broken | 39 / 0 |
| K10 | held | held | 131 / 0 |
| S1 | held | held | 14845 / 0 |
| S2 | broken | held | 1471 / 0 |
| S3 | held | held | 14389 / 0 |
| S4 | held | held | 281 / 0 |
| S5 | not checked | not checked | 0 / 0 |
| W1 | held | held | 32106 / 0 |
| W2 | held | broken | 11096 / 0 |
| W3 | held | held | 1058 / 0 |
| W4 | held | held | 53702 / 0 |
| W5 | held | held | 1586 / 0 |
| W6 | held | held | 76519 / 0 |
| W7 | held | held | 30490 / 0 |
| W8 | held | held | 756 / 0 |
| W9 | held | held | 57128 / 0 |
| W10 | held | held | 3252 / 0 |
| W11 | broken | broken | 180006 / 0 |
| T1 | held | held | 161 / 0 |
| T2 | held | held | 277 / 0 |
| C1 | held | held | 79776 / 0 |
| C2 | broken | held | 2672 / 0 |
| C3 | held | held | 39 / 0 |
| C4 | held | held | 756 / 0 |
| C5 | held | broken | 2029 / 0 |
| C6 | held | held | 29 / 0 |
| X1 | held | broken | 17385 / 0 |
| X2 | held | not checked | 0 / 0 |
| X3 | held | held | 2108 / 0 |
| X4 | held | held | 132 / 0 |
| X5 | held | held | 58 / 0 |
| X6 | held | held | 8 / 0 |
| R1 | held | held | 18466 / 0 |
| R2 | held | held | 26 / 0 |
| R3 | broken | held | 4 / 0 |
| R4 | held | held | 51 / 0 |
| B1 | held | held | 1813 / 0 |
| B2 | held | held | 2390 / 0 |
| B3 | held | held | 8 / 0 |
| B4 | held | held | 54 / 0 |
| E1 | broken | held | 143533 / 0 |
| E2 | held | held | 5014 / 0 |
| V1 | broken | broken | 175 / 2 |
| V2 | broken | broken | 5 / 0 |
| V3 | held | held | 3 / 0 |
| V4 | held | held | 33 / 0 |
| V5 | held | held | 334 / 0 |
| V6 | held | held | 53 / 0 |
| V7 | held | held | 48 / 0 |
| V8 | broken | held | 1347 / 0 |
| V9 | held | broken | 5264 / 0 |
| M1 | broken | broken | 13 / 0 |
| M2 | broken | held | 20462 / 0 |
| M3 | broken | held | 19 / 0 |
| P1 | broken | held | 5207 / 0 |

# The promises, before and after the fixes of 0.5.0

The ids, and the checker, are those of [the check of 0.3.0](promise-check-0.3.md). "Held" means only that these checks saw no violation.

| | At d7bdfce, by the record tester | At 077c1dc, by an author |
|---|---|---|
| Random records | 21, with 4.9 M checks and 1 to 7 replicas. One had 50 nodes and 1,200 partitions | 8, of 120 to 180 s of faults each, with 2, 3 and 5 replicas and up to 10 nodes |
| Also | two sets of directed checks, and 9,102 tops under faults | the same two sets |
| Counted as broken | what its seven finds break | what a known issue of the README breaks, though no record showed it |
| Held, broken, not checked | 68, 5, 4 | 52, 21, 4 |

No record lost a confirmed row or had a wrong answer, and those at 077c1dc had no violation in 1.8 M checks. They ran the record tester's checker unchanged, on new seeds. An author, who wrote some of the fixes, chose the runs and matched the known issues to ids.
Their faults included 186 one-way cuts, delays and steps of clocks, 33 losses of unsynced bytes, 18 reboots, 15 kills, 14 isolations, 9 pauses, 7 old and 5 empty disks, and 8 moves beside cut links.

At d7bdfce the checker also flagged eight late answers (E2). Five came from its own shim, two fell in a stall of the whole rig, and the cause of one, at a load above 100, was not shown.
The checks of D2 to D5 and M2 are those of D1, and the checks of S1 those of K1, in the runs that had such faults.

| Id | d7bdfce | Checks / violations | 077c1dc | Checks | Known issue |
|---|---|---|---|---|---|
| D1 | held | 98901 / 0 | held | 40428 | |
| D2 | held | 34250 / 0 | held | 19646 | |
| D3 | held | 27668 / 0 | broken | 19666 | old copies of an only node or of a survivor |
| D4 | held | 5395 / 0 | held | 6259 | |
| D5 | broken | 85516 / 0 | held | 29887 | |
| F1 | held | 86617 / 0 | broken | 45556 | old copies of an only node or of a survivor |
| F2 | held | 211217 / 0 | broken | 87438 | old copies of an only node or of a survivor |
| F3 | held | 274251 / 0 | broken | 104780 | old copies of an only node or of a survivor |
| F4 | held | 57549 / 0 | held | 27170 | |
| O1 | held | 19523 / 0 | held | 8078 | |
| O2 | held | 60650 / 0 | held | 27729 | |
| O3 | held | 1982 / 0 | held | 759 | |
| O4 | held | 5625 / 0 | held | 1652 | |
| O5 | held | 183 / 0 | held | 183 | |
| K1 | held | 86617 / 0 | held | 45556 | |
| K2 | held | 1172734 / 0 | held | 157217 | |
| K3 | held | 197519 / 0 | held | 66400 | |
| K4 | held | 47241 / 0 | broken | 27965 | joins that the trial misses |
| K5 | held | 81390 / 0 | broken | 43026 | wrong `additive` marks |
| K6 | held | 29344 / 0 | held | 18662 | |
| K7 | held | 61192 / 0 | held | 27900 | |
| K8 | held | 15492 / 0 | held | 6872 | |
| K9 | held | 47 / 0 | broken | 34 | wrong `additive` marks |
| K10 | held | 150 / 0 | held | 85 | |
| S1 | held | 76708 / 0 | held | 45556 | |
| S2 | held | 471 / 0 | broken | 0 | bursts on a starved cluster |
| S3 | held | 47466 / 0 | held | 28190 | |
| S4 | held | 280 / 0 | held | 281 | |
| S5 | not checked | 0 / 0 | not checked | 0 | |
| W1 | held | 210982 / 0 | held | 91733 | |
| W2 | held | 178417 / 0 | broken | 77153 | keys of releases before 0.3.0 |
| W3 | held | 1707 / 0 | held | 626 | |
| W4 | held | 265616 / 0 | held | 113732 | |
| W5 | held | 2758 / 0 | held | 997 | |
| W6 | held | 297268 / 0 | held | 117245 | |
| W7 | held | 53549 / 0 | held | 17976 | |
| W8 | held | 2400 / 0 | held | 699 | |
| W9 | held | 126700 / 0 | broken | 58499 | writes that are sent again after a restore |
| W10 | held | 9137 / 0 | held | 2628 | |
| W11 | held | 180006 / 0 | broken | 180006 | files without a key |
| T1 | held | 297 / 0 | held | 72 | |
| T2 | held | 1455 / 0 | broken | 492 | writes that are sent again after a restore |
| C1 | held | 122416 / 0 | held | 55784 | |
| C2 | held | 5145 / 0 | held | 1934 | |
| C3 | held | 105 / 0 | held | 54 | |
| C4 | held | 2400 / 0 | held | 699 | |
| C5 | held | 6435 / 0 | broken | 1882 | keys of releases before 0.3.0 |
| C6 | held | 29 / 0 | held | 29 | |
| X1 | held | 32731 / 0 | held | 11434 | |
| X2 | held | 22 / 0 | held | 4 | |
| X3 | held | 5012 / 0 | held | 2124 | |
| X4 | held | 132 / 0 | held | 132 | |
| X5 | held | 58 / 0 | held | 58 | |
| X6 | not checked | 0 / 0 | not checked | 0 | |
| R1 | held | 32482 / 0 | held | 11648 | |
| R2 | held | 76 / 0 | held | 28 | |
| R3 | held | 4 / 0 | broken | 4 | a short disk |
| R4 | held | 222 / 0 | held | 75 | |
| B1 | held | 2546 / 0 | held | 758 | |
| B2 | held | 2835 / 0 | broken | 939 | writes that are sent again after a restore |
| B3 | held | 10 / 0 | held | 3 | |
| B4 | held | 57 / 0 | held | 50 | |
| E1 | broken | 408376 / 0 | broken | 153179 | final refusals of right files and services |
| E2 | held | 182757 / 8 | held | 85924 | |
| V1 | held | 478 / 0 | broken | 215 | one node gone and another rebooted |
| V2 | broken | 82 / 0 | broken | 18 | one node gone and another rebooted |
| V3 | broken | 42 / 0 | not checked | 0 | |
| V4 | broken | 145 / 0 | held | 44 | |
| V5 | held | 933 / 0 | held | 449 | |
| V6 | held | 93 / 0 | broken | 8 | the follower of a fork |
| V7 | held | 48 / 0 | held | 48 | |
| V8 | not checked | 0 / 0 | not checked | 0 | |
| V9 | not checked | 0 / 0 | broken | 0 | a catalog that an earlier release froze |
| M1 | held | 21 / 0 | broken | 8 | many tables |
| M2 | held | 72848 / 0 | held | 25130 | |
| M3 | held | 14 / 0 | held | 24 | |
| P1 | held | 168794 / 0 | held | 73856 | |

## Later runs

At d0bcc98 a second record tester made 16 records, with 107,501 answers and 3.0 M checks. None lost a row or had a wrong answer. By its own checks 72 promises held, its three finds broke V1, V6 and M1, X6 was checked in part, and S5 not at all.

An author ran that tester's checker again, on new seeds, after the fixes of those finds:

| Commit | Runs | Flags |
|---|---|---|
| 8769dca | 14 random records; upgrades, full disks and rescues; the directed checks | One for S4: `Server-Timing` gave 20,032 bytes against a cap of 20,000, as it counts plans and framing too |
| 2165419 | 8 random records | Two for V1, in one record: the checker wanted a status without problems while it still held clocks 500 days back |

No record was made after 2165419.

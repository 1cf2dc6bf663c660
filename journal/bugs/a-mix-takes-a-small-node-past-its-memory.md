# The largest requests at once took a node of 512 MiB past its memory

**Status:** Fixed, with little to spare on four cores.

**Found by:** a new seeded mix of the largest calls, statements, deletes, bodies, sessions and connections, from 16 clients.

**How it showed:** Three nodes of 512 MiB and four cores peaked at up to 629 MiB within 20 s. Nodes of 1 GiB stayed below 800.

**Cause:** The account measures the process every 15 ms and keeps an eighth free, which here is 64 MiB. A heap profile showed what grew faster than that:

| What | Fix |
|---|---|
| Leases of up to 8 MiB were granted whatever the rest of the process took | They get the share of work, and their own sixteenth |
| Each request thread wrote a host's answer to a top-K round, without a lease | It takes a lease. Answers from large tallies take turns, one for each 512 MiB |
| Such an answer was copied twice, each time into a buffer that its last byte doubled | The buffers are reserved |
| A body of 60 MB, its rows and their log entries came on top of work that had all the room | While work holds memory, a request of over 8 KiB gets `503 no_memory` unless twice its size is free. Large answers then leave one at a time |
| Unfinished requests could hold half of the memory | Those of over 8 KiB share 16 KiB for each allowed connection |

Anonymous memory at its peak, in MiB, on the fullest node, in runs of 12 to 40 s on a very busy machine:

| 512 MiB and four cores | Before | After |
|---|---|---|
| The whole mix | 436, 477, about 590 | 434, 445, 479 |
| Large answers that nobody reads | 458, 461 | 366 |
| Those, sessions and connections | 503 | 466, 470 |

With two cores both builds stayed below 420.

**Test:** `test_a_seeded_mix_leaves_each_node_within_its_memory`, with two cores at 512 MiB and four at 1 GiB. The old build passes those two as well, and failed only now and then with `TALLYHOST_LARGEST_CORES=4`. `Memory.ManySmallLeasesMindTheRestOfTheProcess` and `test_unfinished_requests_leave_a_node_within_its_memory` fail without their fixes. The other three have no test of their own.

**Cost:** A large write can be refused while large calls run, and has to be sent again. On a node of under 1 GiB, large tallies answer one round at a time. A flood of large unfinished heads shuts out other requests of over 8 KiB sooner, and small ones later.

**What is left:** With the program's own 40 MiB, which the kernel can take back, one run reached 516 MiB. A follower cannot refuse a large entry. What grows between two measurements rises with the cores, so a node of 512 MiB should have few.

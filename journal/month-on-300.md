# A month of rows on 300 machines

## The question

[The run of the year](where-the-time-goes.md) had 46% of the peak on time, since among 300 shared machines one is always in a bad spell. Since then a subrequest costs a host less, hosts with room may borrow more, and a host's peers lie far apart.
**Does the peak of 2,000 calls/s hold now, and if not, what are the last hosts waiting for?** A bare fan-out runs on the same machines before and after, to show what they allow.

One machine cannot answer that. Its processes share their spells, and fifteen machines can pass a minute without one. A month of rows is enough: stored sums cost a host about the same for any window, and the load takes three minutes in place of 33.
It fits the hosts' memory, so this run does not show their disks.

The first run left a second question for a new set of machines: **do its spells end** once admission's window comes back at once, a full gateway hands over, and no borrower lends on? That run holds the peak for 15 minutes.

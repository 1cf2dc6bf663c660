# The year on 300 machines, for 0.10.0

## The question

[A month of rows](month-on-300.md) had 99.67% of the peak on time, but fitted the hosts' memory. **Does the peak of 2,000 calls/s hold with all 40 billion rows, where a host has four times more files than page cache? If not, which rate does, and what do the last hosts wait for?**
And **do the promises hold at this size,** through kills, pauses, losses of power, an empty disk and a cut zone? They have no passing check there.

One machine has neither the disks nor the tail of 300. A bare fan-out runs on the same machines before and after, to show what they allow.

# Waiting for memory

## The problem

A wide subrequest cost a host two to five times [its floor](cost-of-an-order.md#the-roofline), and the profile was flat. To run each one twice in a row showed that half of its time was misses of the CPU's cache:
the second run of a trailing summary took 34 µs against 69, and that of a top 65 against 135.

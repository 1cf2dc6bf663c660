# What messages cost a host

## The question for real machines

On [300 machines](where-the-time-goes.md) a call cost a host 0.36 ms of CPU, where 0.075 is possible, and the tunnel, the loop and the log took 23% of its core before any call did.
[`true-host`](true-host.md) shows neither, since its messages cross loopback and its reads a local disk. **Where does a real host's core go at the peak?**
Fifteen machines of one core with a twentieth of the year give each host its true rows, partitions and writes, and are the fewest on which a host has most of its true peers.

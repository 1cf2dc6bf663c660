# Where the time goes, at full size

## The question

The main job has never run at its true size: 40 billion rows in 1,200 partitions on 300 machines of one core. The rows take 2.1 TB, so one machine cannot hold them, and three things show only there:

1. **The tail.** A wide call waits for the last of 300 hosts. Do stored sums, which cost a host the same for any window, keep that within the deadline, and which hosts are last?
2. **The gateways,** when each call brings them 300 replies and a top of merchants 300 sketches.
3. **The load and the first making of sums,** when one partition has eleven times the mean.

Five machines first answer a smaller question: do the programs and scripts start there, and is the disk large enough?

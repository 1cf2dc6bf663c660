# A sixth of the year on 50 machines

## The question

One machine can hold three hosts' shares of the year, with 23 GB of rows. It cannot show three things, for which 50 one-core hosts with 6.7 billion rows and three replicas are the smallest true test:

1. **Do bounds prove a top across many hosts?** A lone host has every row of its merchants. Among 50, each has a fiftieth of them, and its slices list only their largest keys. How often does a call need more rounds, and what do they cost?
2. **What is the tail** when every wide call waits for the slowest of 50 hosts and passes through relays, each host following eight partitions beside its own four, in 4 GiB?
3. **Does a load keep its 150,000 rows/s for each host** until every host has 400 M rows?

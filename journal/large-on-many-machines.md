# `large` and `reference` on separate machines

## Questions

One machine of 32 cores carries `large` only at 300 kbit/s with probes every 0.8 s, and has no network between its switches. It cannot answer:

1. Does `large` hold with default settings at 80% of the rate that bare datagrams reach between the machines? Is anything lost or reordered between surviving hosts
   when machines freeze, are partitioned and are destroyed at the peak, and one is replaced under another address? The fewest machines of 4 cores that keep each pod whole are 64, and the replacement needs one more.
2. Does the rate that holds grow in proportion to the machines, and how does it compare with 0.4.0's? That needs `reference` on 24 machines and on 48.
3. In one run with those faults, 45 flows between surviving machines were incomplete, and their records were not kept. Does that recur, and why?

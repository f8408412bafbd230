# The path of a record through a transit switch

## Problem

A model with real processes and sockets forwards a packet of the reference swing with a third of the product's user time in transit. On 4 pods and 4 cores, the product's three transit switches took 3.2 µs of user time and
2.9 µs in the kernel, of 16.3 µs for the whole packet. Each copied every record, only to append its own label.

# Work that lateness adds

P is the probe period and I the batch interval; on `reference`, P = 2 I.

## Problem

Near the cores' capacity the fabric did more work for each packet, and that made it later still. A saturated step cost 19 µs a packet and 0.6 datagrams, where the same step with time to spare cost 13 and 0.3.

## The long cycle

See `LongCycleControl`. Datagrams and wake-ups cost the same in each interval, however little a saturated fabric delivers.

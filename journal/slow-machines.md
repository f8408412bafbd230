# Simulating slow machines and networks

## Problem
Release 0.1.0 passed 100,000 campaign seeds, and still stopped for 20 s beside busy processes and raised
thousands of false alarms on 96 machines. The simulator had neither condition. Its stalls were
independent for each switch and mostly short, so a handshake always found a quiet moment. Its delays
were independent for each datagram, so the next probe overtook a late one and the link never fell silent.

## Slow machines
A duty cycle: a switch runs for `run_time` in every `period`. It is periodic on purpose. Random gaps
sometimes leave room for a handshake, which hides a protocol that cannot finish across a gap. Equal
phases model one machine that stalls as a whole.

## Delays: options
| Option | Why not, or result |
|---|---|
| Independent draws from the measured distribution | Reorders, and the minimum of a few draws is always small. The measured network kept order |
| The same, clamped to keep order | One large draw delays all later datagrams, so the quantiles depend on the datagram rate |
| Stalls of a machine's input, with lengths fitted to the quantiles | Chosen. Keeps order at any rate, and all links into a machine spike together |

The first two were rejected on paper, not built. The measurement was taken at each receiver over 50
senders, and machines differed eightfold, so the stalls belong to the receiver.

Stalls alone cannot give a p99 under about 3.5 times the p50, since waiting times within a stall are
uniform. A constant delay of (4 p50 − p99) / 3 covers those rows. The fit, from 100,000 samples each
(`DelayFitTest`), in ms:

| Each machine sends 100 datagrams | Machine | Measured p50, p99, longest | Model |
|---|---|---|---|
| Small, every 11 ms | median | 1.7, 7, 39 | 1.7, 7, 37 |
| | worst | 4.6, 61, 78 | 4.6, 61, 77 |
| Small, every 2 ms | median | 7.9, 24, 77 | 7.9, 26, 76 |
| Small, every 1 ms | worst | 380, 904, 960 | 380, 904, 958 |
| 2 KB, every 2.8 ms | median | 10, 35, 132 | 9.9, 38, 130 |
| | worst | 19, 161, 203 | 19, 162, 201 |
| 8 KB, every 11.2 ms | median | 3.3, 33, 126 | 3.3, 33, 122 |
| | worst | 27, 258, 587 | 27, 261, 579 |

Three things are assumptions, because only these quantiles were recorded: how long spikes last, how
the machines between the median and the worst are spread, and that the better half is no better than
the median. The delays also do not react to load, whereas the real ones grew with the datagram rate.

## The reference shape behind the delays

These runs predate the fixes of balance under jitter. `bench/underlay_delay.py` simulates the reference shape on 96 machines, with 11 ms probes,
[heavy-tailed delays](../docs/simulation.md#the-machine-model) and a permutation at 55% load for 4 s. Each run takes
about 7 minutes and 4 GB; `--pods 4 --duration-s 6` takes half a minute.

| Seed 1, simulated | Sessions reset without a restart | Bytes resent | Faults judged | Slowest failover | Broken promises |
|---|---|---|---|---|---|
| 32 pods | 0 | 0.09% | | | `balance` |
| 32 pods, six faults | 0 | 0.13% | 5 of 6 | 5.5 periods; 7.6 without excuses | `balance` |
| 4 pods | 0 | 0.13% | | | `balance` |
| 4 pods, six faults | 0 | 0.26% | 3 of 5 | 5.1 periods; 7.1 without excuses | `balance` |

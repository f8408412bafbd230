# Changing the topology of a running fabric

## The problem

Any change needed `suvi down`. A handover can give one switch a new configuration, but machines apply a file one at a time, so old and
new configurations must forward together for any length of time. One more pod broke that in five ways:

| What changes | What depended on it |
|---|---|
| The index of every aggregation switch and spine | Visited lists, control socket names, the handshake |
| Port indexes, when a link goes | The datagram header, counters, faults and drains |
| The rack count | The probe vector's layout, the state file's size |
| Default UDP ports, and the machines that `suvi generate` chooses | Every neighbor's configuration |
| The probe period that `suvi generate` derives | Both ends of each link |

## Visited lists

| Option | Result |
|---|---|
| Keep indexes, and exchange them in the handshake | No loop, but two switches can have one number while machines differ. A copy that passed one is then kept from the other, and a plane is lost for as long as that lasts |
| Number transit switches from 4,096, and let `apply` keep the numbers | A machine that starts from the file computes other numbers, even if the file fixes every endpoint |
| 32-bit hashes | No collision in practice, but 2 more bytes a hop in each record |
| **16-bit hashes of names, with collisions resolved in a fixed order** | Chosen. The wire format is unchanged |

Among 61,440 values, the 320 transit switches of `reference` have 0.8 collisions on average. Spines choose first and new pods last, so a
generated pod never displaces a label. In any other file, `apply` refuses a name that would. The forwarder's table by index
became a chained hash table of 768 bytes; a direct one would take 64 KB and a cache line for each switch seen.

## Ports and probes

The port index in a datagram is now a hint: if its link has another source address, the source selects the link. That is a
linear search, but only while the ends differ. Learning the index from the hello would have needed session state.

Probe blocks are numbered on the wire as if there were 4,096 racks. Laying the vector out in groups of 32 racks would need no
conversion, but spreads the loads, which each packet reads, over 16 cache lines in place of 4 on `reference`.

A state file records each port's neighbor, and each start moves counters, faults and drains to the ports of its configuration. It
changes in place and only grows, because the supervisor and `suvi run` have it mapped.

## Endpoints

| Option | Result |
|---|---|
| Move switches to the file's endpoints | New ToRs take the ports of running aggregation switches, so the moves need an order, and each neighbor must accept two endpoints. A ToR cannot change its machine at all, and the placement search moves ToRs |
| Make default ports and placement stable under growth | Gives up the balanced placement, and does nothing for stored files |
| **Keep running endpoints, and give new switches free ports** | Chosen. Every machine computes the same result from the same files |

The price: on several machines, a later `suvi up` needs `applied.yaml`, not the generated file. With the wrong one its links stay down.
The probe period is kept in the same way.

## Order of steps

The topology is stored first, in one rename. Each switch's configuration file then says whether it still needs a handover, so there is no
log to replay, and a second `apply` finishes the first.

Transit switches are handed over without a drain. A drain adds 20 probe periods to each switch, is refused on a last path, and
stays if `apply` is killed. Without it the copies in the switch are resent, as after a crash. Links that go are drained.

Almost any change of racks or rates alters `round_trip` or the address plan, and so hands over every switch. Ignoring small changes of
`round_trip` would save time, but a switch's timers would depend on its history.

## Wrong guesses

- The first version waited for every link that had been up. A neighbor that was killed just before still counted as up, and `apply`
  failed after 30 s. It now skips local neighbors that do not run.
- `suvi run` reads wires by the port indexes of the topology that it started with, and would report loops after a link is removed. It now
  stops judging the wires at the change, and says so.
- Killing `apply` at random times, with a random file each time, left links drained: one file began to remove them, and the next had them again.
  A link that the stored topology lacks is now undrained when it returns.
- The simulated test saw stalls of 100 probe periods. They occurred without any change too, for hosts that had not yet sent a frame.

## Measurements

Simulated: 100 seeds of `MixedTopologyTest` shrink nine pods to eight and grow them again, with another rate and without a link, one switch at a
time in a random order. No packet was lost, reordered or looped.

Real processes: `bench/apply_under_load.py` adds a pod, removes a link, and then changes a rate, a prefix and `hold_timeout`, under an inter-pod permutation.
On 8 cores of a shared 32-core virtual machine, no packet was lost or reordered:

| Arguments | Runs | Time to add the pod | Packets in each run | Longest delivery gap |
|---|---|---|---|---|
| None: `small` at 50% load | 3 | 2.5 to 2.6 s | 3.2 million | 0.06 to 0.12 s |
| `--machines 4 --duration 15s -- --set probe_period=10ms` | 3 | 3.1 to 3.2 s | 4.0 million | 0.08 to 0.12 s |
| `--preset medium --load 0.7 --duration 45s -- --link-rate 10Mbit --set probe_period=20ms` | 2 | 14 to 15 s | 6.8 million | 0.23 to 0.24 s |

The pause after each handover does not change the gaps.
On `small` at 5 Mbit/s, 70% load and a probe period of 50 ms, one run each on a busy machine:

| Pause, in probe periods | Time to add a pod | Longest delivery gap |
|---|---|---|
| 3 (chosen) | 8.9 s | 0.245 s |
| 6 | 14.8 s | 0.225 s |
| 12 | 27.0 s | 0.235 s |

Twelve runs of 25 `apply` commands each, killed at random times under traffic, lost nothing and ended healthy after one more `apply`.

Looking up three visited switches takes 5.2 to 6.2 ns with the hash table and took 4.3 to 4.6 ns with the table by index, in a loop
with warm caches. A transit switch spends about 200 ns on a small packet. Whole switches were not compared.

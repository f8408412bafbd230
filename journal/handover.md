# Restarting a ToR without its hosts noticing

The packets have since moved to a [file that also survives a crash](custody-file.md). The export described here is gone; the commit remains.

## Problem
`suvi restart` told a ToR to stop reading its hosts, waited until it held nothing, and started a new process with a new incarnation. Packets on
their way to it were lost as `egress_restart`, and every connection closed. One backlog to a slow reader kept the whole rack from sending until the
timeout of 30 s. A TCP transfer across two ToR restarts retransmitted 48 segments.

## Options
Only the last was built.

| Option | Why not, or why |
|---|---|
| Empty the ToR in both directions first | A slow reader makes that unbounded, and the connections still close |
| `execve` in the same process | Keeps the pid, the lock and the descriptors for free. But once the new program fails, there is no old one to go on |
| All state in shared memory | Survives a crash too, but makes every structure of the packet path a format that releases must agree on |
| Export to a second process (chosen) | The format is small, and costs the packet path nothing |

## The commit
The owner sends one byte. A send on a Unix socket either queues it or fails, so both sides agree without a timeout on the successor's side.

- The descriptors follow the successor's answer. Sent with the state, they would let a hung successor keep a closed connection open, or a TAP
  device busy for the next start.
- The successor kills the former owner and waits for it. Otherwise a pause between the commit and the exit would keep the UDP endpoint bound.
  The UDP sockets are not passed, since another configuration needs other ones; what waits in them is only copies.
- A switch is found by its lock, which a process cannot pass on. The successor locks a second byte from before its exec, so a supervisor never sees
  a dead switch, and `suvi down` finds both processes.

## The least state
| Left out | Result |
|---|---|
| Windows, timers, send states | Fine. A transmitted packet is imported as "received or lost", a state that reports with too many runs already needed. The first report settles it |
| Copies that wait for a predecessor | Fine: the ingress ToR already handles an egress ToR that discards them |
| The table of flow tails | It is rebuilt from the transmitted packets. With an empty one, the campaign finds a reordering in seed 12 |
| Resolved sequences above `cumulative` | Must stay. Without them, the campaign finds a duplicate in seed 12 |
| Released packets | Must stay, though they too are only copies. Let P and R be different flows of one bucket, with P queued and R written. The next packet of P's flow names R, and would pass P's second copy |
| The clock | Its value must continue. A report in flight echoes an old timestamp, which would read as a round trip of up to 72 minutes |
| Sequences of removed destinations | Their maximum stays. A destination that returns would otherwise start at 1, which its egress ToR reports as resolved |

## Cost
The longest gap in a flow of 1,000 packets a second through the ToR, in three restarts each, on 8 cores of a busy machine:

| Packets held | 0 | 1,900 | 9,900 | 19,900 |
|---|---|---|---|---|
| File written through a mapping; trial import of whole packets | 3 to 6 ms | 23 to 24 ms | 105 to 124 ms | 203 to 231 ms |
| `writev`; trial import of the IP headers only | 3 to 5 ms | 19 to 21 ms | 65 to 85 ms | 118 to 149 ms |

The two changes were measured only together. Under `strace`, 19,900 packets still take 15 ms to export, 65 to write, 80 to decode and try, 10 for the
owner's exit, 61 to import and 18 to free the file. Passing the packet pool itself would save the copies, but make its layout part of the format.
The format is CBOR through the JSON library that the switch already links. Packet bytes follow the header, since that library copies binary values byte by byte.

## Rolling restarts
On 8 cores of a shared virtual machine, every switch is restarted in turn:

| Command in `bench/` | Load | Result |
|---|---|---|
| `rolling_restart.py --preset medium --duration 85 --shape link-rate=10Mbit --shape spine-link-rate=20Mbit --shape host-link-rate=10Mbit` | 70%, and a slow reader. The rates are a fifth of the preset's, to fit the cores | 112 restarts in 69 to 71 s. In three runs of about 13 million packets, none was lost or reordered, and no connection closed. Longest gap: 0.14, 0.19 and 0.21 s |
| `real_hosts/mpi_restart.py` | An OpenMPI all-reduce on 16 TAP hosts | No timeout or fast retransmission. 1 and 4 segments were resent as loss probes, against 0 and 1 without restarts, and none with `--no-loss-probes` |

## What failed
- The checker took every start of a ToR for a crash, which would have excused a handover's losses. The start event now says which it was.
- The campaign first gave a handover no excuse at all, and one of 18,000 seeds lost packets to a `hold_timeout` of 40 periods. The destination ToR ran
  every 12 periods behind delays of up to 52, and had been heard too rarely to be trusted. Only its sessions kept its route, and the handover ended them. A
  handshake that loss or delay can prolong now counts as an outage of its link, as after any restart. Passing the sessions on would avoid this, but
  would put keys and nonce counters into the state.
- "No TCP retransmission" cannot hold for tail loss probes, which follow two silent round trips. An MPI job resent 1 and 4 segments across the restart
  of every switch, 0 and 1 without restarts, and none with the probes turned off.

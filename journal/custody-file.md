# Host ports that survive a kill

## Problem
A ToR that was killed at line rate lost 1,500 accepted packets. Keeping them in a file is not enough: the next process must also know exactly which
frames the last one read from each host and wrote to it, and a SIGKILL usually takes effect as a system call returns.

## Stream ports
| Option | Result |
|---|---|
| Store the size after the call | Wrong in 355 of 3,000 kills of a prototype |
| `MSG_PEEK`, commit, then consume | Not built: a second system call for each read |
| `recvmmsg` and `sendmmsg` of one message, whose header is in shared memory (chosen) | The kernel stores `msg_len` before it acts on a signal (`net/socket.c`). Exact in those 3,000 kills, and in `PortKillTest`. No further system call |

The header is written just before the call, so its page is resident. One call runs at a time, so a switch needs one header for each direction.
The core commits a port's `rx_frames` together with the packet, so a port stores nothing for each frame: it skips as many frames as that counter has advanced.

Unlike `recv`, `recvmmsg` reports a pending `ECONNRESET` before the queued data. That error therefore no longer ends a connection's input.

## Trust
No checksum can cover a field that the kernel stores. So the headers and positions are in the counters' file, and only the bytes are in the input file.
A checksum follows each read, but a kill usually comes between the two.

| For the bytes of that read | Result |
|---|---|
| Read into the input file, with a stamp that shows an old or new file (first version) | A change to those bytes reached the host |
| Discard them | Not built: many ordinary kills would lose frames, to guard against a rare one |
| Check the packets' own checksums | Not built: 16 bits, and optional in UDP |
| Read into the counters' file, and copy each read to the input file with its checksum | Only the file that is trusted anyway has unchecked bytes, for 65 KB in each switch. The copy and the checksum cost a ToR about 2% |
| The same, but copy only what the core has not taken when the next port reads (chosen) | Usually nothing is copied or hashed, and all ports read into one warm buffer |

TAP ports read into the same buffer, so a large segment that a kill leaves unparsed is counted by its frames; it used to count once.

A port's refusals were first added beside its commits, so a kill between the two missed or repeated one. Each commit now holds the counter's new value, and a start applies those of
all ports before it counts anything. A stream port counts a read's frames and invalid lengths when it commits the read, so it also knows what a damaged file held.

A switch counts its own faults in a signal handler, so the rule also holds without a supervisor. The interval is measured from the start that follows a
fault, and not between the faults, or a slow operator would never get past state that aborts each recovery.

## TAP ports
The input queue used to keep a large segment whole and cut it in place, which cannot be resumed at an arbitrary instruction. It now cuts at once, and
copies each frame to a slot of the file: still one copy, plus a checksum. A device is no socket and has no `msg_len`. But `readv` puts the virtio header
into the commit, over a value that no header has, so a read that was not yet queued is counted.

A write joins the frames of one flow across those of others, so what was written is no prefix of the list. Two bit sets record it. For the same reason,
frames that a failed write skipped are now copied and retried, where the port used to remember the ones written early: after a kill, those would be duplicates.

Loss of carrier empties the host's ARP cache. A request in that time is lost, and is repeated only after 1 s. Bulk TCP hid this, since its window was full
and it sent nothing. Longest gap at a TCP receiver under `up --foreground`, with 10 ms probes:

| Sender | Kills | Default | `arp_evict_nocarrier=0` on the device |
|---|---|---|---|
| Bulk | 10 | 0.11 s | Not measured |
| 30 bytes each 5 ms | 6 | 1.06 s, twice | 0.10 s |

## The next start
The kernel releases a dying process's lock before its sockets, and sleeps for each TAP device in between: 4 to 23 ms with 8 devices. A restart in that time could not bind. The lock file
now holds the last owner's pid, and a start or a kill waits while that process is exiting. With 64 devices, the test failed 3 of 3 runs before, and none after.

## Space
A hole in a full tmpfs raises SIGBUS, so every page is allocated first. Whole buffers for 4,096 ports would take 270 MB. A file therefore starts with
4 KB, doubles when a read fills it, and shrinks when the client leaves.

`suvi demo` takes 84 to 98 MB where it can: in one run, 15 for the counters, and 64 for custody under `ecmp` or `hula` against 39 under `suvi`. It fills a 64 MB tmpfs, and loses nothing. At a load average of 40 to 60, its `suvi` step took 2.6 to 5.8 s there (6 runs), 2.2 to 3.5 s with space (4 runs),
and 3.0 to 4.7 s in `/tmp` (4 runs). So the full tmpfs probably costs time, and moving to `/tmp` sooner would gain nothing.

Packets at first took the last page. In `bench/tor_crashes.py` on a 40 MB tmpfs, a killed ToR then stayed dead; `suvi fault restart` must append to the fault log first. Packets now leave 2 MB free,
except for a ToR's first chunk.

## Cost
Three runs each, on a shared 32-core machine with other work, so they are noisy. The pauses are from `bench/recovery_pause.py`.

| | Before | After |
|---|---|---|
| `suvi restart`, 160,000 packets held | 1.02 s | 0.19, 0.20, 0.21 s |
| SIGKILL to the first reply, 160,000 held | They were lost | 0.27, 0.27, 0.29 s |
| The same two with 50 held | | 0.02 s; 0.02 to 0.11 s |
| `up` of the reference fabric | 2.2 to 2.3 s | 2.3 to 2.4 s |
| Its files and anonymous memory, idle | 318 + 1,200 MB | 514 + 1,240 MB |

The times after a kill include up to 0.1 s until the supervisor's next poll. Of the recovery's 0.17 s, the packets' checksums take about 0.07 s.
With a supervisor that notices sooner, three runs gave 0.14 to 0.20 s for the restart and 0.20, 0.26 and 0.28 s for the kill, against a target of 0.25. In a profile under load, mapping the file's
pages took 52 to 96 ms and `fallocate` of the existing chunks 19 to 91 ms. That call stays, because a chunk with a hole could raise SIGBUS.

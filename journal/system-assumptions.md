# What the code assumes of Linux, QEMU and systemd

## Problem

The tests run on one kernel, as root, with generous limits and a steady clock. So every call to the operating
system, and each foreign protocol, was read against its documentation or source. File names are those of
Linux 6.1.197, which Debian 12 has; manual pages are from man-pages 6.03 and systemd 252; QEMU's source is a
recent revision that has `net/stream_data.c`. Experiments ran on Linux 7.3 and QEMU 7.2; those of systemd and of
QEMU's reconnect used a Debian 12 guest (Linux 6.1, systemd 252) under QEMU 10.0.13 with software emulation.

Each row marked **Wrong** has a fix and a test that failed before it, unless it says otherwise. "Read" means that no experiment was made.
[switch-process.md](switch-process.md) has two earlier findings about socket buffers.

| Assumption | Source | Result |
|---|---|---|
| **UDP** | | |
| A dead neighbor's ICMP errors do not fail a later call | `__udp4_lib_err` | Holds: an unconnected socket without `IP_RECVERR` gets none. Unit test |
| A short `sendmmsg`, `ENOBUFS` or `EAGAIN` is only a loss | `__sys_sendmmsg`, `udp_send_skb` | Holds: it stops at the first error, so it never reorders, and the ingress ToR resends. Read |
| GSO takes 64 segments and 65,507 bytes | `udp_send_skb`, `UDP_MAX_SEGMENTS` | Holds. Unit test |
| A route that cannot segment gives `EIO`, `EINVAL` or `EMSGSIZE` | `udp_send_skb` | Holds. Unit test with an MTU below the segment size |
| No receive is truncated in 64 KB | `skb_gro_receive` | Holds: only TCP is joined beyond that. Read |
| `SO_RCVBUF` is capped silently | `sk_setsockopt` | Holds: the granted size is read back. Unit tests with the stock limit |
| The reuseport program sees the payload, and indexes sockets in order of `bind` | socket(7), `sock_reuseport.c` | Holds, also for a first socket that gets the option later. Unit tests |
| A timestamp after the batch's start means that the datagram arrived during the batch | clock_gettime(2) | **Wrong** after a backward step of the wall clock, or a stall between reading the two clocks: a batch read 2 of 20 waiting datagrams. A timestamp in the future no longer ends the reading, and the clocks are read in the other order. The tests use a substitute clock |
| **Unix sockets** | | |
| Paths fit, whatever the run directory | unix(7) | Holds. System test |
| Data precedes end of file and `ECONNRESET`; a half close gives no `POLLHUP` | `unix_stream_read_generic`, `unix_poll` | Holds. Unit tests, also of partial writes. Each send has `MSG_NOSIGNAL` |
| `EMFILE` in `accept` loses no client | `__sys_accept4_file` | Holds: it stays in the backlog. Read |
| 20 descriptors cover the control socket | The count of its clients | **Wrong**: at the lowest limit, idle clients blocked all others, because replacing one takes a 17th descriptor. Now 22 |
| Any client can connect | The fabric directory's mode, 0700 | Only its owner and root. Now documented |
| **TAP** | | |
| Without `IFF_VNET_HDR` the device has no offloads | `tun_set_iff`, `set_offload` | **Wrong**: a persistent device keeps its previous user's, and a TCP transfer timed out. The ToR now clears them |
| A write to a device that is down gives `EIO`, and `POLLOUT` follows when it is up | `tun_chr_poll`, `tun_device_event` | Holds: 3 packets waited and then arrived |
| A deleted device gives `POLLERR` | `tun_chr_poll` | Holds: the ToR kept running |
| The queue length applies after attaching, and overflows are field 12 of `/proc/net/dev` | `tun_device_event`, `net-procfs.c` | Holds. System test |
| **Memory and files** | | |
| A full tmpfs raises no `SIGBUS` | posix_fallocate(3) | Holds: a run passed on one. State files are created once and never truncated |
| `posix_fallocate` is not interrupted without a signal handler | `shmem_fallocate` | **Wrong**: any pending signal, such as Ctrl-Z, fails it. Now retried. The test injects `EINTR` |
| An append to the action log is whole | write(2) | **Wrong** on a full file system: a partial line broke `suvi events` for good, and `fault restart` left its switch dead. The writer reports it, the reader skips it, and a restart logs first |
| `MADV_DONTNEED` never reaches a live packet | madvise(2), the pool's code | Holds for any page size: the range starts above the highest index in use, rounded up to a page. With a release in every probe period, 3,000 simulated seeds passed; without the scan of live packets, 15 of 15 failed |
| `MADV_DONTNEED` is quick | Measured, below | **Wrong**. Now 1 MB in each probe period |
| `MAP_NORESERVE` memory is free until touched | `mm/mmap.c` | Not with `vm.overcommit_memory=2`, or under `ulimit -v`, where `up` fails and names `mmap`. Now documented. The pools opt out of huge pages |
| **Signals, timers and processes** | | |
| Waits survive `SIGSTOP` and `SIGCONT` | signal(7), `poll_select_finish`, `hrtimer_nanosleep` | Holds: `ppoll` and absolute sleeps restart, and the control client retries its transfers. A run passed with 30 stops. Nothing uses epoll |
| `ppoll` wakes within the timer slack | `select_estimate_accuracy` | Or within 0.1% of the timeout, and 0.5% at a positive nice value. Harmless. Read |
| Only `SIGINT`, `SIGTERM` and `SIGHUP` end a command early | pipe(7) | **Wrong**: `suvi compare 2>&1 \| head` left its switches running. `SIGPIPE` is now deferred too |
| `waitpid` finds its child | wait(2) | **Wrong** if the caller ignores `SIGCHLD`: `netns add` and `campaign` failed. The disposition is now reset |
| A switch inherits the descriptor limit that `up` raised | getrlimit(2) | **Wrong** for a restart, which has another parent. It now raises the limit, before it stops the switch |
| A reused pid is never signaled, and a readable pidfd means closed sockets | fcntl(2), `do_exit` | Holds. Read |
| Nice values need no root | setpriority(2) | Holds: they only rise. A run passed as an ordinary user at nice 19 |
| The system calls exist | close_range(2), wait(2), sched_setaffinity(2) | From Linux 5.9, and up to 1,024 CPUs. Now documented |
| **Protocols** | | |
| QEMU frames with a 4-byte big-endian length, without a virtio header | `net/stream_data.c`, `net_fill_rstate` | Holds. System test with a guest |
| A reconnecting QEMU starts at a frame boundary | `net/stream_data.c`, `unix_stream_sendmsg` | QEMU keeps its offset into a partly written frame, but Linux writes a frame of this size whole or not at all. Read |
| QEMU resumes sending after it reconnects | `net/stream_data.c` | Holds for an idle guest, and for `suvi restart` under backpressure (3 of 3). **Wrong** after `SIGKILL` under backpressure (4 of 4): at end of file QEMU removes its write watch and flushes no queue. A dead ToR cannot prevent that, so it is only documented. The monitor's `stop` and `cont` resume the queue (3 of 3), as does rebinding the guest's driver; `ip link set down` and `up` do not |
| The guest loses its carrier with its ToR | `/sys/class/net/eth0/carrier` | It stays 1. Now documented |
| ICMP errors follow RFC 1812 | Its section 4.3.2.7 | **Wrong** for the subnet's broadcast address, and for a multicast source. Errors for a broadcast MAC address remain, because the ToR ignores destination MAC addresses |
| **systemd** | | |
| The unit is valid | `systemd-analyze verify` | Holds. System test. In the guest it started, carried a `suvi run`, returned after a reboot, and retried until its address existed |
| The fabric is up when `systemctl start` returns | systemd.service(5) | **Wrong** with `Type=exec`: the next command failed in 4 of 4 starts, and a missing topology file gave exit status 0. With `Type=notify`, 0 of 4 failed, and the status is 1. The message is one datagram, so libsystemd is not linked. `Type=oneshot` needs no code, but would stay active after `suvi down` |
| Removing the package stops its units | deb-prerm(5) | **Wrong**: the switches kept running, with no `suvi` left to manage them. `prerm` now stops the units, and `postinst` reloads the unit file. Checked in the guest only |
| One switch's death leaves the others running | systemd.service(5) | **Wrong** for the OOM killer, since `OOMPolicy` defaults to `stop`. Now `continue`. The test only reads the setting; in the guest, an OOM kill left 7 of 8 switches running |
| `ExecStopPost` cleans up after any failure | systemd.service(5), systemd.kill(5) | Holds after `SIGKILL` of `suvi up`, also for a switch that `suvi restart` started outside the unit's control group. It also stops a fabric that was started by hand in the unit's run directory (read) |

## Sealing, offload, handover and scheduling

A model that wrote none of this code read it. It opened libgcrypt 1.10.2's `cipher-ocb.c`, and excerpts of several Linux versions'
`virtio_net.h`, `net/unix/diag.c` and `sched/autogroup.c`. A row without a source rests on the project's code and on recalled interfaces.

| Assumption | Source | Result |
|---|---|---|
| **AES-256-OCB** | | |
| Setting a nonce resets the state, also after a failed tag; a short header and a short last block are allowed | `_gcry_cipher_ocb_set_nonce`, `ocb_crypt` | Holds, with a 12-byte nonce and `gcry_cipher_final` before the payload. No datagram can cause a library error. Read |
| No key and nonce repeat | | Holds. A direction's secret hashes the sender's nonce first, and starting a session consumes that nonce. The cipher's nonce has the kind and a 64-bit sequence. A handover passes no session, and each process draws new entropy. Restoring one memory snapshot twice would repeat them |
| A reflected hello starts no session | | Holds: the MAC covers both ends' names in order. Unit test |
| A key serves at most 2^48 blocks | | Holds: 2^22 sequences of 2 kinds and 4,096 blocks are 2^35 |
| Only authenticated datagrams move the replay window | | Holds. A forged sequence costs two key derivations. Unit test |
| The whole header is authenticated | | Except the deferrable flag, which only selects a socket. The session hint shows 6 of the secret's 256 bits. There is no forward secrecy: the key file decrypts recorded traffic |
| **Virtio header and TAP** | | |
| The kernel accepts every joined frame | `virtio_net_hdr_to_skb` | **Wrong** for kernels with a check, reverted in 2024, that refuses a small `gso_size` or remainder. The port would have retried that write without end. It now writes the frames separately. The test uses a substitute writer |
| `gso_size` is a plausible MSS | `virtio_net_hdr_to_skb` | **Wrong**: only some versions have a minimum. With 1, the reads of one batch took 113 ms in a full queue, and a handover would have exported 67 times its bytes. Each frame is now charged, and a segment is dropped whole: 0.9 ms |
| The input queue has few flows | | **Wrong** for a port scan or a ping sweep. With 24,000 flows every read searched all of them, and 1,024 reads took 253 and 583 ms. Now 4.6 and 4.0 ms (single runs of the queue alone). The ping sweep has no test. A first fragment still searches all flows |
| Bad offsets in the header stay within the buffer | | Holds: such a frame is passed on unchanged. Unit test |
| **Descriptors** | | |
| The limit that `up` names is enough | | **Wrong**: it lacked the socket for deferrable probes, temporary descriptors and a handover's duplicates. At that limit, a ToR with 64 connected hosts refused every restart |
| No descriptor is lost after the commit | | Holds for `EMFILE`: the successor reserves them first. `MSG_CTRUNC` is not examined, so a security module that denies the transfer turns a handover into a crash. Read |
| One process owns the switch | | Holds: the owner sends descriptors only after the successor's answer, and the successor uses them only after the owner's pidfd is readable. A successor that dies after its answer is a crash. System tests |
| State `t` in `/proc/PID/stat` means paused | | **Wrong**: a traced process has it at each system call, and a restart then refused to hand a switch back. It must now last 0.5 s. The system test had failed intermittently |
| `sock_diag` shows what a stream client has not read | `unix_diag_get_exact` | **Open**: only in the switch's network namespace, and with `CONFIG_UNIX_DIAG`. Another client that reads under 32 KB in `hold_timeout` loses packets. One write for each frame and `SIOCOUTQ` would work, at a cost in throughput. Read |
| **Scheduler** | | |
| Each session is an autogroup | `task_wants_autogroup` | Only in the CPU controller's root cgroup, and with `kernel.sched_autogroup_enabled`. In a container or unit with its own CPU cgroup, all switches share that group's weight. The test checks only the session |
| Packed switches share an autogroup | | Not after a restart, which always creates a session. That switch then weighs as much as all the others. Read |

## Releasing packet memory

A ToR with 1 Gbit/s ports held 32,000 packets for a disconnected host, dropped them, and released their memory
10 to 20 s later. `strace -T` timed its `madvise` calls, and adds to each time. Four runs before, and three after:

| Host MTU | Peak and final RSS | One call for everything | 1 MB in each probe period |
|---|---|---|---|
| 1,500 | 59 MB, 9 MB | 14 to 18 ms | Longest call 1.4 to 4.1 ms |
| 9,000 | 293 MB, 9 MB | 78 to 90 ms, and links went down in every run | Longest call 3.1 to 3.6 ms, and no link went down |

Without `strace`, freeing 50 MB took 7 to 10 ms, and a call on a range without resident pages 0.02 ms.

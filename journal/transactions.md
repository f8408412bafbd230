# Maintenance commands as transactions

## The problem

Run as an operator would, on real processes:

| Input | Result before | Now |
|---|---|---|
| One machine removes a remote rack and restores it | 3 to 73 packets arrived twice | 0 of 4,061 in 3 rollbacks |
| `apply` removes a rack 0.3 s after its hosts left | 1,400 of 3,000 packets vanished uncounted | 0 of 3,012 |
| The same beside a slow reader | It stopped half done | It finishes |
| `restart` is killed, or two overlap | The switch stayed drained | The drain expires in 2 s; 0 of 5 overlaps |
| `apply` sets a link to 1 bit/s | It slept for a round trip of hours, with signals blocked | It ends |

Each command had its own locking, waiting and cleanup, or none. They now share one `Transaction`.

## Channels of a removed rack

A successor kept its ToR's incarnation but dropped the egress channels of racks that its configuration lacked. When the rack returned, its resent packets looked new.

| Option | Result |
|---|---|
| A new incarnation when a channel is dropped | Not built. Every other rack would give up its packets in flight |
| A tombstone that refuses old sequences | Not built. It needs a new kind of refusal, and loses the packets that were not yet delivered |
| Keep the sequences, and drop the released packets | Not built. A later packet whose predecessor is resolved would overtake the resent one |
| **Keep the whole channel, and deliver its packets** | Chosen. It deleted two special cases, one of which was the failure beside a slow reader. An idle channel takes 32 bytes |

A removed host port had the same fault, and has the same fix.

The campaign now ends a fifth of its seeds with changes of topology. Simulated, with `--variant apply`: with the fix reverted, 190 of 3,000 seeds deliver a duplicate and 58 refuse
the state; so do 13 and 2 of the 600 default seeds that the unit tests run. With the fix, 20,000 seeds had no duplicate, reorder or uncounted loss.

The first version of that check required an idle fabric straight after the rollback, and 9 of 3,000 seeds failed. No ingress ToR held a packet in them: one that drops a channel never
tells the egress ToR, whose held copies then wait for the channel's next packet or their timeout. The check now sends on every flow first.

## Drains

| Option | Result |
|---|---|
| Clean up in a signal handler | As before. SIGKILL has none |
| The supervisor or the launcher clears a drain when the lock is released | Not built. A paused command keeps its lock, and either process can be absent |
| **A lease in the switch's shared state** | Chosen. Each wait renews it, and the switch compares it with its batch time. `drain` commits only on success |

With leases, the code that undrained the restored links of an interrupted `apply` was deleted. Its test then failed, because the next `apply` ended before the old lease had
expired. Whoever takes the lock now clears all leases.

`undrain` takes no lock: it is one store that only adds paths, and must not wait behind a rolling restart.

## Rollback

A rollback is the same rollout toward the previous topology, so it has no undo log. After a signal it first got one `--timeout` in all, since undoing hundreds of handovers takes minutes. That [left large fabrics between two files](bugs/hangup-ends-rollback.md), so now only a second signal ends it.

A removed ToR is asked whether it is empty, and later stopped by a request that repeats the check between two batches. Reading `in_custody` from outside would
miss the frames that a closed connection still holds, and a client that connects just before the kill.

## What a killed command leaves

- **A successor on its way.** It renamed its configuration after the next `apply` had compared the old one, which left one switch on the wrong file. A successor now keeps its
  lock until it has started, and each command first waits for those locks.
- **A successor that hangs.** Killing it at the timeout raced with the commit, which would crash the ToR. It is now stopped first, and killed only if the owner still answers.
- **Switches that no topology lists.** The first version took any of them back by name. A stress test showed that this is wrong when the UDP port differs: in 4 of 6 runs, a new switch
  could not bind, or a neighbor kept the old endpoint. Such a switch is now stopped first.

That test runs 30 `apply` commands with random files, some beside a `restart`, and ends each by SIGKILL or SIGTERM at a random time, under traffic. After every third it requires
that a file converges. In 12 runs after the fix, 382,000 packets arrived once and in order, the longest delivery gap was 0.12 s, and the slowest stop took 0.72 s.
119 of 120 files converged. The other was refused, because it removed the only working path to a half-added rack.

# The action log as the source of faults, drains and topology changes

## Problem

The collector polled each wire's controls, which hold only the present state. While `run` was stopped, it [missed a cut that had healed](bugs/stopped-run-misses-healed-cut.md), and [dated other faults by the whole stop](bugs/stopped-run-backdates-cut.md).
Each patch, such as dating a cut by the link's last arrival, traded a false pass for a false failure. The journal said that a fix needed a log. One existed, `actions.jsonl`, but `run` discarded its link entries, a failed write only warned, and leases and
`apply` were not in it.

## Options

| Option | Why not, or why |
|---|---|
| A history in each switch's state file | It needs no I/O and cannot fill. But it vanishes with a removed switch, and the controls that every batch reads would grow |
| Refuse every action that cannot be logged | A full file system would [keep a ToR dead](bugs/full-file-system-keeps-tor-dead.md) and a link cut |
| Count unlogged actions, and give no verdict | Honest, but a full file system is a fault that users test |
| **The file, and a preallocated ring of 100 entries for the lines that it cannot take** | Chosen. 64 KB for each fabric. A writer reserves a slot with one atomic addition, since a stopped command would keep a lock. `run` fails if it misses an entry of the ring |

## What is logged

- **Before and after each change.** A repair counts from the first entry and a failure from the second, as for scheduled faults. If a command dies in between, the control at the end of the run decides; a later repair would hide that fault.
- **Leases.** A killed command cannot log the expiry of its drains, so it logs each lease's end in advance, again after an eighth of the lease. The expiry is then dated up to 0.25 s early.
- **`apply`.** One pair of entries around the new manifest, and at the end each changed switch's neighbors. Switches are named by label, so entries about added and removed ones stay readable.

Each machine's result has its own log's entries, and the merge joins them.

## What is still polled

- The controls once at the start, since a run needs the state and not its history.
- Whether processes run: the kernel and other programs kill and stop them without an entry. `process_faults.cc` joins the two sources, so it stays, although deleting it was the plan.
- The ports during an `apply`, which date an added link more closely than its end does.

Deleted: `ReadWireControls`, `FindControl`, `FindEarliestCutTime`, `SortCuts`, `PollBeforeStart`, and a pass over all wires' controls in each poll (12,288 on `reference`). The replay and the ring are longer than those, by about 400 lines.

// Switches that share a core also share its branch predictors, but only if their code has the same
// address; see journal/wake-up-cost.md. So the switches that one process starts get one random
// address, as if they were forked. Their stacks, heaps and other mappings stay random by process.
#pragma once

namespace suvi {

// The start of an environment entry, which goes on with a random decimal number. A static
// suvi-switch on x86-64 derives its address from that. A debugger then needs `symbol-file -o` with
// the first address in /proc/PID/maps.
inline constexpr char kCodeAddressSeedPrefix[] = "SUVI_CODE_ADDRESS_SEED=";

}  // namespace suvi

// Compiles a ClassPlan to eBPF.
#pragma once

#include "core/config/class_plan.h"
#include "daemon/io/bpf_program.h"

namespace suvi::bpf {

// The inputs, for StoreVariable. The ports are as in a FlowKey.
enum ClassifierVariable : int {
  kTypeOfService,
  kProtocol,
  kSource,
  kDestination,
  kSourcePort,
  kDestinationPort,
  kClassifierVariableCount
};

// Sets register `target` as ClassPlan::Classify. Overwrites the registers 0 to 5. The code has no
// branch, so the verifier's time is linear in the plan's size.
Program Classify(const ClassPlan& classes, uint8_t target);

}  // namespace suvi::bpf

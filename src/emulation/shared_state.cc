#include "emulation/shared_state.h"

#include "base/errors.h"

namespace suvi {
namespace {

constexpr uint64_t kLayoutVersion = 0x01'69'76'75'73;  // "suvi", then 1.

}  // namespace

size_t SharedState::GetSize(size_t port_count, size_t rack_count) {
  return sizeof(Header) + port_count * rack_count * sizeof(RackTraffic);
}

size_t SharedState::GetSize(const SwitchConfig& config) {
  return GetSize(config.ports.size(), config.addresses.rack_count());
}

SharedState SharedState::Initialize(MutableBytes memory, const SwitchConfig& config) {
  auto& header = *reinterpret_cast<Header*>(memory.data());
  header.layout_version = kLayoutVersion;
  header.port_count = config.ports.size();
  header.rack_count = config.addresses.rack_count();
  for (size_t port = 0; port < config.ports.size(); ++port) {
    header.wire_controls[port].rate_bps.Set(config.ports[port].rate.bits_per_second());
    header.wire_controls[port].delay_ns.Set(config.ports[port].delay.count());
  }
  return SharedState(memory);
}

SharedState::SharedState(MutableBytes memory) : header_(reinterpret_cast<Header*>(memory.data())) {
  if (memory.size() < sizeof(Header) || header_->layout_version != kLayoutVersion ||
      memory.size() != GetSize(header_->port_count, header_->rack_count)) {
    throw OperationError("the switch's state file has another layout version or size");
  }
}

void ApplyLinkFault(const Fault& fault, bool is_target_end, WireControl& control) {
  switch (fault.action) {
    case FaultAction::kCut:
    case FaultAction::kHeal:
      control.is_outgoing_cut.Set(fault.action == FaultAction::kCut);
      control.is_incoming_cut.Set(fault.action == FaultAction::kCut);
      break;
    case FaultAction::kCutOneWay:
      (is_target_end ? control.is_outgoing_cut : control.is_incoming_cut).Set(true);
      break;
    case FaultAction::kSetRate:
      control.rate_bps.Set(fault.value);
      break;
    case FaultAction::kSetDelay:
      control.delay_ns.Set(FromSeconds(fault.value).count());
      break;
    case FaultAction::kSetLoss:
      control.loss_fraction.Set(fault.value);
      break;
    default:
      break;
  }
}

}  // namespace suvi

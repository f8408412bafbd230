#include "lab/workload/custody_reader.h"

#include "management/topology/resolve.h"

namespace suvi {

std::optional<Duration> CustodyReader::GetHeldTime(HostIndex source,
                                                   std::optional<HostIndex> destination,
                                                   Duration min_loss_time) const {
  const auto [rack, port] = GetHostLocation(topology_, source);
  const CustodyStatus* status = find_status_(rack);
  if (status == nullptr) return Duration::zero();
  const Duration loss_time = status->GetLossTime(port, destination) - start_time_;
  if (loss_time > std::max(min_loss_time, Duration::zero())) return std::nullopt;
  return std::max(status->GetHeldTime(port, destination) - start_time_, Duration::zero());
}

bool CustodyReader::MayHoldPackets(HostIndex source, HostIndex destination,
                                   Duration send_time) const {
  const auto [rack, port] = GetHostLocation(topology_, source);
  const CustodyStatus* status = find_status_(rack);
  if (status == nullptr) return false;
  if (status->previous_scan_time() - start_time_ < send_time) return true;
  const TimePoint scan_time = status->scan_time();
  return status->GetHeldTime(port, destination) >= scan_time;
}

}  // namespace suvi

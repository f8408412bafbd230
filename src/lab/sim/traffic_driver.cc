#include "lab/sim/traffic_driver.h"

#include "core/wire/ipv4.h"
#include "emulation/ideal_driver.h"

namespace suvi {
namespace {

TrafficOptions MakeOptions(SimulatedFabric& fabric, uint64_t run_id) {
  TrafficOptions options;
  options.start_time = fabric.now();
  options.run_id = run_id;
  if (fabric.model().is_ideal) options.lead_size = GetIdealLeadSize(fabric.topology().settings);
  options.wake_host = [&fabric](HostIndex host) { fabric.WakeHost(host); };
  options.find_custody_status = [&fabric](RackId rack) {
    return &fabric.switches()[rack].shared_state().counters().custody_status;
  };
  return options;
}

}  // namespace

TrafficDriver::TrafficDriver(SimulatedFabric& fabric, const FlowTable& flows, uint64_t run_id)
    : fabric_(fabric),
      session_(fabric.topology(), flows, MakeOptions(fabric, run_id)),
      connections_(fabric.topology().addresses.host_count()),
      max_write_size_(kLengthPrefixSize + kEthernetHeaderSize +
                      fabric.topology().settings.host_mtu) {
  for (FlowIndex flow = 0; flow < flows.size(); ++flow) {
    has_dependencies_ |= !flows.GetDependencies(flow).empty();
  }
  fabric.AttachHosts(*this);
}

TimePoint TrafficDriver::RunHost(HostIndex index, TimePoint now) {
  TrafficHost& host = *session_.FindHost(index);
  std::shared_ptr<SimulatedConnection>& connection = connections_[index];
  if (connection) {
    while (const auto frame = connection->to_host.ReadFrame()) host.HandleFrame(now, *frame);
    if (connection->is_closed) {
      connection.reset();
      host.SetConnected(now, false);
    }
  }
  if (!connection) {
    connection = fabric_.ConnectHost(index);
    if (connection) host.SetConnected(now, true);
  }
  host.HandleTimers(now);

  const auto is_writable = [&] {
    return connection && connection->to_switch.GetFreeSpace() >= max_write_size_;
  };
  std::array<uint8_t, kMaxHostFrameBytes> buffer;
  while (is_writable()) {
    const size_t size = host.PollFrame(now, buffer);
    if (size == 0) break;
    connection->to_switch.WriteFrame(Bytes(buffer).first(size));
  }
  return host.GetDeadline(is_writable());
}

}  // namespace suvi

#include "lab/sim/traffic_driver.h"

#include "core/wire/ip_packet.h"
#include "emulation/ideal_driver.h"
#include "lab/workload/class_queues.h"
#include "management/topology/resolve.h"

namespace suvi {
namespace {

TrafficOptions MakeOptions(SimulatedFabric& fabric, uint64_t run_id) {
  TrafficOptions options;
  options.start_time = fabric.now();
  options.run_id = run_id;
  if (fabric.model().is_ideal) options.lead_size = GetIdealLeadSize(fabric.topology().settings);
  if (!fabric.model().is_ideal) {
    options.turn_packet_count = ResolveMaxRunPacketCount(fabric.topology());
  }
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
    if (connection) {
      connection->SeparateClasses(host.GetSeparateClasses());
      host.SetConnected(now, true);
    }
  }
  host.HandleTimers(now);

  if (!connection) return host.GetDeadline(0);

  const auto get_writable_classes = [&] {
    const auto has_room = [&](const StreamPipe& pipe) {
      return pipe.GetFreeSpace() >= max_write_size_;
    };
    ClassSet classes =
        has_room(connection->to_switch) ? kAllClasses & ~connection->separate_classes : 0;
    VisitClasses(connection->separate_classes, [&](TrafficClass traffic_class) {
      if (has_room(connection->GetInput(traffic_class))) classes |= GetClassBit(traffic_class);
    });
    return classes;
  };
  std::array<uint8_t, kMaxHostFrameBytes> buffer;
  while (const auto traffic_class = host.SelectClass(now, get_writable_classes())) {
    const size_t size = host.WriteFrame(now, buffer);
    connection->GetInput(*traffic_class).WriteFrame(Bytes(buffer).first(size));
  }
  return host.GetDeadline(get_writable_classes());
}

}  // namespace suvi

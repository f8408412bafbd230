#include "lab/campaign/test_hosts.h"

#include <algorithm>

#include "core/wire/ip_packet.h"

namespace suvi {
namespace {

constexpr uint8_t kTcp = 6;
constexpr uint8_t kUdp = 17;
// Protocols from here on are unassigned, so they have no ports.
constexpr uint8_t kFirstUnassignedProtocol = 200;
// The low byte of the ports of a PacketSeries. That of any other flow is its index at its host.
constexpr uint8_t kSeriesPortByte = 0xff;

}  // namespace

// The family takes nothing from `choices_`, so a seed has the same traffic with and without IPv6.
TestFlow TestHosts::MakeFlow(HostIndex source, HostIndex destination) const {
  const Topology& topology = fabric_.topology();
  const uint64_t draw = MixBits(MixBits(scenario_.seed + 6) + ledger_.flows().size());
  const auto get_address = [&](HostIndex host) -> IpAddress {
    const HostLocation location = GetHostLocation(topology, host);
    if (!topology.addresses.has_ipv6() || draw % 2 == 0)
      return topology.addresses.GetHostAddress(location);
    // The default address, or another of the port's prefix.
    IpAddress address = topology.addresses.GetIpv6HostAddress(location);
    if (draw % 4 == 1) address.low = draw;
    return address;
  };
  return {.source = source,
          .destination = destination,
          .source_address = get_address(source),
          .destination_address = get_address(destination),
          .gateway_mac = AddressPlan::GetGatewayMac(GetHostLocation(topology, source).rack)};
}

TestHosts::TestHosts(SimulatedFabric& fabric, const Scenario& scenario, PacketLedger& ledger)
    : fabric_(fabric),
      scenario_(scenario),
      ledger_(ledger),
      choices_(~scenario.seed),
      hosts_(fabric.topology().addresses.host_count()) {
  for (HostIndex source = 0; source < hosts_.size(); ++source) AddFlows(source);
  fabric.AttachHosts(*this);
}

void TestHosts::AddFlows(HostIndex source) {
  for (uint32_t index = 0; index < scenario_.traffic.flows_per_host; ++index) {
    const bool is_incast = choices_.DrawChance(scenario_.traffic.incast_fraction);
    TestFlow flow = MakeFlow(source, is_incast ? 0 : choices_.DrawBelow(hosts_.size()));
    flow.protocol = choices_.Pick<uint8_t>(
        {kTcp, kUdp, kUdp, static_cast<uint8_t>(kFirstUnassignedProtocol + index)});
    if (flow.protocol < kFirstUnassignedProtocol) flow.ports = choices_.DrawBits() << 8 | index;
    ledger_.AddFlow(flow);
  }
}

TestPacket TestHosts::DrawPacket() {
  const uint32_t mtu = fabric_.topology().settings.host_mtu;
  TestPacket packet;
  packet.size = choices_.Pick<uint32_t>(
      {TestPacket::kMinSize, choices_.DrawBetween(TestPacket::kMinSize, mtu), mtu});
  if (scenario_.traffic.has_only_small_packets) packet.size = TestPacket::kMinSize;
  packet.type_of_service = choices_.DrawBelow(256);
  packet.option_word_count = choices_.Pick({0, 0, 0, 1, 2});
  if (packet.size == TestPacket::kMinSize) packet.padding_size = choices_.Pick({0, 9});
  if (choices_.DrawChance(scenario_.traffic.fragment_fraction)) {
    packet.fragment = static_cast<FragmentKind>(choices_.DrawBetween(1, 3));
  }
  return packet;
}

// A quarter of the scenarios mark nothing. In the others, a flow keeps its DSCP for good, for some
// packets, or for one.
TestPacket TestHosts::MarkPacket(uint32_t flow, TestPacket packet) {
  constexpr std::array<uint8_t, 4> kDscpValues = {46, 34, 0, 8};
  constexpr std::array<uint64_t, 5> kPacketsPerValue = {UINT32_MAX, UINT32_MAX, 60, 20, 1};
  const uint64_t flow_seed = MixBits(MixBits(scenario_.seed) + flow);
  const uint64_t interval = kPacketsPerValue[flow_seed % kPacketsPerValue.size()];
  const uint64_t draw = MixBits(flow_seed + sent_counts_[flow]++ / interval);
  const uint8_t dscp =
      MixBits(~scenario_.seed) % 4 == 0 ? 0 : kDscpValues[draw % kDscpValues.size()];
  // With an interval of one, half of the packets keep a random value.
  if (dscp == 0 || interval > 1 || draw / kDscpValues.size() % 2 == 0) {
    packet.type_of_service = dscp << 2 | packet.type_of_service % 4;
  }
  return packet;
}

void TestHosts::ScheduleBurst(uint32_t& remaining_count) {
  const TrafficMix& traffic = scenario_.traffic;
  const uint32_t flow = choices_.DrawBelow(ledger_.flows().size());
  const TimePoint time = *start_time_ + choices_.DrawUniform(scenario_.duration);
  auto& backlog = hosts_[ledger_.flows()[flow].source].backlog;
  uint32_t count = std::min(choices_.DrawBetween(1, traffic.max_burst_packets), remaining_count);
  remaining_count -= count;
  for (uint32_t index = 0; index < count; ++index) {
    if (index > 0 && traffic.repeat_fraction > 0 && choices_.DrawChance(traffic.repeat_fraction)) {
      backlog.push_back(backlog.back());
      continue;
    }
    TestPacket packet = DrawPacket();
    if (choices_.DrawChance(traffic.odd_frame_fraction)) {
      packet.defect = static_cast<FrameDefect>(
          choices_.DrawBetween(1, static_cast<uint32_t>(FrameDefect::kArpRequest)));
    }
    if (packet.defect == FrameDefect::kTooBig) {
      packet.size = fabric_.topology().settings.host_mtu + 1;
      packet.padding_size = 0;
    }
    backlog.push_back({time, flow, packet});
  }
}

void TestHosts::ScheduleSeries(const PacketSeries& series) {
  TestFlow flow = MakeFlow(series.source, series.destination);
  flow.protocol = kUdp;
  flow.ports = ledger_.flows().size() << 8 | kSeriesPortByte;
  const uint32_t flow_index = ledger_.AddFlow(flow);
  for (uint32_t index = 0; index < series.packet_count; ++index) {
    const Duration time = series.begin + series.duration * index / series.packet_count;
    hosts_[series.source].backlog.push_back({*start_time_ + time, flow_index, DrawPacket()});
  }
}

void TestHosts::StartTraffic() {
  start_time_ = fabric_.now();
  for (uint32_t count = scenario_.traffic.packet_count; count > 0;) ScheduleBurst(count);
  for (const PacketSeries& series : scenario_.packet_series) ScheduleSeries(series);
  for (HostIndex index = 0; index < hosts_.size(); ++index) {
    auto& backlog = hosts_[index].backlog;
    std::stable_sort(backlog.begin(), backlog.end(),
                     [](const auto& left, const auto& right) { return left.time < right.time; });
    fabric_.WakeHost(index);
  }
}

void TestHosts::SendPackets(uint32_t flow, size_t packet_count, uint16_t max_size) {
  const HostIndex source = ledger_.flows()[flow].source;
  for (; packet_count > 0; --packet_count) {
    TestPacket packet = DrawPacket();
    packet.size = std::min(packet.size, max_size);
    hosts_[source].backlog.push_back({fabric_.now(), flow, packet});
  }
  fabric_.WakeHost(source);
}

bool TestHosts::IsIdle() const {
  return std::all_of(hosts_.begin(), hosts_.end(), [](const Host& host) {
    return host.backlog.empty() && host.connection &&
           host.connection->to_host.GetContents().empty() &&
           std::all_of(host.written.begin(), host.written.end(), [](const auto& entry) {
             return entry.first->to_switch.GetContents().empty();
           });
  });
}

TimePoint TestHosts::RunHost(HostIndex index, TimePoint now) {
  bool is_reading = true;
  bool is_present = true;
  TimePoint deadline = kNever;
  for (const HostOutage& outage : scenario_.outages) {
    if (outage.host != index || !start_time_) continue;
    const TimePoint begin = *start_time_ + outage.begin;
    const TimePoint end = *start_time_ + outage.end;
    if (now >= end) continue;
    deadline = std::min(deadline, now < begin ? begin : end);
    if (now >= begin) (outage.is_disconnected ? is_present : is_reading) = false;
  }

  Host& host = hosts_[index];
  if (host.connection && (host.connection->is_closed || !is_present)) Disconnect(index);
  RecordUnreadFrames(host);
  if (!host.connection && is_present) {
    host.connection = fabric_.ConnectHost(index);
    if (host.connection) host.written.push_back({host.connection, {}});
  }
  if (!host.connection) return deadline;
  if (is_reading) deadline = std::min(deadline, Read(index, now));
  return std::min(deadline, Write(host, now));
}

TimePoint TestHosts::Read(HostIndex index, TimePoint now) {
  Host& host = hosts_[index];
  StreamPipe& pipe = host.connection->to_host;
  while (pipe.PeekFrame()) {
    if (now < host.next_read_time) return host.next_read_time;
    ledger_.RecordReceipt(index, *pipe.ReadFrame(), now);
    const uint32_t limit = scenario_.traffic.read_limit;
    if (limit > 0) host.next_read_time = now + fabric_.probe_period() / limit;
  }
  return kNever;
}

TimePoint TestHosts::Write(Host& host, TimePoint now) {
  StreamPipe& pipe = host.connection->to_switch;
  for (; !host.backlog.empty(); host.backlog.pop_front()) {
    ScheduledPacket& next = host.backlog.front();
    if (now < next.time) return next.time;
    if (!ledger_.flows()[next.flow].source_address.is_ipv4()) {
      next.packet.size = std::max<uint16_t>(next.packet.size, TestPacket::kMinIpv6Size);
    }
    const size_t size = kEthernetSize + next.packet.size + next.packet.padding_size;
    if (pipe.GetFreeSpace() < kLengthPrefixSize + size) break;
    host.written.back().second.push_back(ledger_.entries().size());
    pipe.WriteFrame(ledger_.RecordSend(next.flow, MarkPacket(next.flow, next.packet), now));
  }
  return kNever;
}

// The host reads what its ToR wrote before it closes, so that every delivered packet is checked.
void TestHosts::Disconnect(HostIndex index) {
  const std::shared_ptr<SimulatedConnection> connection = std::move(hosts_[index].connection);
  while (const auto frame = connection->to_host.ReadFrame()) {
    ledger_.RecordReceipt(index, *frame, fabric_.now());
  }
  connection->is_closed = true;
}

void TestHosts::RecordUnreadFrames(Host& host) {
  for (auto& [connection, ids] : host.written) {
    if (!connection->is_reset) continue;
    for (; connection->to_switch.ReadFrame(); ids.pop_back()) ledger_.RecordUnread(ids.back());
  }
}

}  // namespace suvi

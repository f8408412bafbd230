#pragma once

#include <gtest/gtest.h>

#include <map>

#include "core/wire/ip_packet.h"
#include "lab/sim/simulated_fabric.h"

namespace suvi {

// Hosts that send numbered packets when a test says so, and reconnect at once. A packet that
// arrives twice, out of order or changed fails the test.
class ScriptedHosts : private HostDriver {
 public:
  explicit ScriptedHosts(SimulatedFabric& fabric)
      : fabric_(fabric), hosts_(fabric.topology().addresses.host_count()) {
    fabric.AttachHosts(*this);
    // The ToRs learn the MAC addresses.
    for (HostIndex host = 0; host < hosts_.size(); ++host) Send(host, host, 1);
    fabric.RunFor(5 * fabric.probe_period());
  }

  void Send(HostIndex source, HostIndex destination, size_t packet_count) {
    std::fill_n(std::back_inserter(hosts_[source].destinations), packet_count, destination);
    missing_count_ += packet_count;
    fabric_.WakeHost(source);
  }
  void SetReading(HostIndex host, bool is_reading) {
    hosts_[host].is_reading = is_reading;
    fabric_.WakeHost(host);
  }
  // Leaves out the frames that a ToR had not read when their port was removed.
  [[nodiscard]] size_t CountMissingPackets() const { return missing_count_; }

 private:
  static constexpr size_t kFrameSize = kEthernetHeaderSize + 1500;
  static constexpr size_t kPayloadOffset = kEthernetHeaderSize + kMinIpv4HeaderSize;

  struct Host {
    std::shared_ptr<SimulatedConnection> connection;
    bool is_reading = true;
    // Of the packets that wait to be sent.
    std::deque<HostIndex> destinations;
    // By source.
    std::map<HostIndex, uint32_t> last_numbers;
  };

  [[nodiscard]] std::vector<uint8_t> MakeFrame(HostIndex source, HostIndex destination,
                                               uint32_t number) const {
    const Topology& topology = fabric_.topology();
    std::vector<uint8_t> frame(kPayloadOffset);
    frame.resize(kFrameSize, number);
    StoreInteger<uint16_t>(&frame[12], kIpv4EtherType);
    uint8_t* header = &frame[kEthernetHeaderSize];
    header[0] = 0x45;
    header[8] = 64;
    StoreInteger<uint32_t>(header + 12,
                           topology.addresses.GetHostAddress(GetHostLocation(topology, source)));
    StoreInteger<uint32_t>(
        header + 16, topology.addresses.GetHostAddress(GetHostLocation(topology, destination)));
    SetIpSize(header, kFrameSize - kEthernetHeaderSize);
    StoreInteger<uint32_t>(&frame[kPayloadOffset], source);
    StoreInteger<uint32_t>(&frame[kPayloadOffset + 4], number);
    return frame;
  }

  void CheckFrame(HostIndex index, Bytes frame) {
    // The others come from the gateway.
    if (frame.size() != kFrameSize) return;
    const auto source = LoadInteger<uint32_t>(&frame[kPayloadOffset]);
    const auto number = LoadInteger<uint32_t>(&frame[kPayloadOffset + 4]);
    EXPECT_GT(number, std::exchange(hosts_[index].last_numbers[source], number));
    EXPECT_TRUE(
        std::ranges::equal(frame.subspan(kPayloadOffset),
                           Bytes(MakeFrame(source, index, number)).subspan(kPayloadOffset)));
    --missing_count_;
  }

  TimePoint RunHost(HostIndex index, TimePoint /*now*/) override {
    Host& host = hosts_[index];
    if (host.connection && (host.is_reading || host.connection->is_closed)) {
      while (const auto frame = host.connection->to_host.ReadFrame()) CheckFrame(index, *frame);
    }
    if (!host.connection || host.connection->is_closed) {
      while (host.connection && host.connection->to_switch.ReadFrame()) --missing_count_;
      host.connection = fabric_.ConnectHost(index);
    }
    for (; host.connection && !host.destinations.empty() &&
           host.connection->to_switch.GetFreeSpace() >= kLengthPrefixSize + kFrameSize;
         host.destinations.pop_front()) {
      host.connection->to_switch.WriteFrame(MakeFrame(index, host.destinations.front(), ++number_));
    }
    return kNever;
  }

  SimulatedFabric& fabric_;
  std::vector<Host> hosts_;
  uint32_t number_ = 0;
  size_t missing_count_ = 0;
};

}  // namespace suvi

#pragma once

#include <deque>
#include <map>

#include "lab/campaign/choices.h"
#include "lab/campaign/packet_ledger.h"
#include "lab/campaign/scenario.h"
#include "lab/sim/simulated_fabric.h"

namespace suvi {

// Hosts that send what a traffic host never does: IP fragments and options, protocols without
// ports and defective frames. They stop reading and disconnect as the scenario says.
class TestHosts : public HostDriver {
 public:
  // Connects the hosts. `fabric`, `scenario` and `ledger` must outlive them.
  TestHosts(SimulatedFabric& fabric, const Scenario& scenario, PacketLedger& ledger);

  // Schedules the scenario's traffic and outages, with the current time as time zero.
  void StartTraffic();
  // Sends packets without defects now. `max_size` is at least TestPacket::kMinSize.
  void SendPackets(uint32_t flow, size_t packet_count, uint16_t max_size = UINT16_MAX);
  // True if every scheduled frame is written and every connection is empty in both directions.
  [[nodiscard]] bool IsIdle() const;

  TimePoint RunHost(HostIndex index, TimePoint now) override;

 private:
  struct ScheduledPacket {
    TimePoint time;
    uint32_t flow;
    TestPacket packet;
  };

  struct Host {
    std::shared_ptr<SimulatedConnection> connection;
    // Every connection whose frames the ToR may still read, each with the ids written to it.
    std::vector<std::pair<std::shared_ptr<SimulatedConnection>, std::vector<uint32_t>>> written;
    std::deque<ScheduledPacket> backlog;  // In order of time.
    TimePoint next_read_time;
  };

  [[nodiscard]] TestFlow MakeFlow(HostIndex source, HostIndex destination) const;
  void AddFlows(HostIndex source);
  TestPacket DrawPacket();
  // Sets the DSCP of the flow's next packet.
  TestPacket MarkPacket(uint32_t flow, TestPacket packet);
  void ScheduleBurst(uint32_t& remaining_count);
  void ScheduleSeries(const PacketSeries& series);
  TimePoint Read(HostIndex index, TimePoint now);
  TimePoint Write(Host& host, TimePoint now);
  void Disconnect(HostIndex index);
  void RecordUnreadFrames(Host& host);

  SimulatedFabric& fabric_;
  const Scenario& scenario_;
  PacketLedger& ledger_;
  Choices choices_;
  std::vector<Host> hosts_;
  // By flow.
  std::map<uint32_t, uint32_t> sent_counts_;
  std::optional<TimePoint> start_time_;
};

}  // namespace suvi

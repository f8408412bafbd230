#pragma once

#include <map>

#include "lab/workload/traffic_session.h"
#include "workload_test_support.h"

namespace suvi {

// Joins the hosts of the small preset by a fixed delay, in virtual time. With two machines, the
// second has the hosts from 32 on.
class IdealNetwork {
 public:
  static constexpr Duration kDelay = std::chrono::milliseconds(1);
  static constexpr Duration kScanInterval = std::chrono::milliseconds(500);

  struct Packet {
    [[nodiscard]] bool is_notice() const { return frame.size() <= kNoticeFrameBytes; }
    [[nodiscard]] uint16_t sequence() const { return frame[18] << 8 | frame[19]; }
    [[nodiscard]] HostIndex destination() const { return 4 * frame[32] + frame[33] - 2; }

    HostIndex source;
    std::vector<uint8_t> frame;
    // One copy arrives after each of these.
    std::vector<Duration> delays = {kDelay};
  };

  explicit IdealNetwork(FlowTable flows, uint32_t machine_count = 1) : flows_(std::move(flows)) {
    std::vector<uint32_t> rack_machines(16);
    std::fill(rack_machines.begin() + 8, rack_machines.end(), machine_count - 1);
    for (uint32_t machine = 0; machine < machine_count; ++machine) {
      sessions_.push_back(std::make_unique<TrafficSession>(
          topology_, flows_,
          TrafficOptions{.rack_machines = rack_machines,
                         .local_machine = machine,
                         .find_custody_status = [this, machine, rack_machines](RackId rack) {
                           return scan_custody && rack_machines[rack] == machine
                                      ? &custody_statuses_[rack]
                                      : nullptr;
                         }}));
      for (const HostIndex index : sessions_.back()->GetActiveHosts()) {
        hosts_[index] = sessions_.back()->FindHost(index);
        hosts_[index]->SetConnected(now_, true);
      }
    }
  }

  [[nodiscard]] TrafficHost& GetHost(HostIndex index) const { return *hosts_.at(index); }
  [[nodiscard]] Duration elapsed() const { return now_.time_since_epoch(); }

  // Runs until all machines are finished and no packet is left, and returns the merged records.
  HostRecords Run() {
    const auto is_finished = [](const auto& session) { return session->IsFinished(); };
    while (!in_flight_.empty() || !std::ranges::all_of(sessions_, is_finished)) {
      TimePoint next = in_flight_.empty() ? kNever : in_flight_.begin()->first;
      for (const auto& [index, host] : hosts_) {
        next = std::min(next, host->GetDeadline(GetWritableClasses(index)));
      }
      if (next.time_since_epoch() > std::chrono::minutes(20)) throw OperationError("the run hangs");
      now_ = std::max(now_, next);
      ScanCustody();
      RunBatch();
    }
    HostRecords records = sessions_.front()->TakeRecords(now_);
    if (sessions_.size() > 1) records.Merge(sessions_.back()->TakeRecords(now_));
    return records;
  }

  // May change each IP packet as it is sent.
  std::function<void(Packet&)> on_send = [](Packet&) {};
  // Records the held pairs of `rack` for the scan at `time`. Without it, the hosts see no ToR.
  std::function<void(RackId rack, CustodyStatus& status, TimePoint time)> scan_custody;
  // Its port takes no frame of `blocked_classes`.
  std::optional<HostIndex> blocked_host;
  ClassSet blocked_classes = kAllClasses;
  // The first batch from this time on clears `blocked_host`.
  Duration unblock_time = Duration::max();

 private:
  [[nodiscard]] ClassSet GetWritableClasses(HostIndex index) const {
    return index == blocked_host ? kAllClasses & ~blocked_classes : kAllClasses;
  }

  void ScanCustody() {
    while (scan_custody && scan_time_ + kScanInterval <= now_) {
      scan_time_ += kScanInterval;
      for (RackId rack = 0; CustodyStatus & status : custody_statuses_) {
        scan_custody(rack++, status, scan_time_);
        status.EndScan(scan_time_ - kScanInterval, scan_time_);
      }
    }
  }

  void RunBatch() {
    if (elapsed() >= unblock_time) blocked_host.reset();
    while (!in_flight_.empty() && in_flight_.begin()->first <= now_) {
      const std::vector<uint8_t> frame = std::move(in_flight_.extract(in_flight_.begin()).mapped());
      GetHost(4 * frame[32] + frame[33] - 2).HandleFrame(now_, frame);
    }
    for (const auto& [index, host] : hosts_) {
      host->HandleTimers(now_);
      while (host->SelectClass(now_, GetWritableClasses(index))) {
        const size_t size = host->WriteFrame(now_, buffer_);
        if (buffer_[13] == 0x06) continue;  // ARP.
        Packet packet{index, {buffer_.begin(), buffer_.begin() + size}};
        on_send(packet);
        for (const Duration delay : packet.delays) in_flight_.emplace(now_ + delay, packet.frame);
      }
    }
  }

  Topology topology_ = MakeSmallTopology();
  FlowTable flows_;
  std::vector<std::unique_ptr<TrafficSession>> sessions_;
  std::map<HostIndex, TrafficHost*> hosts_;
  std::multimap<TimePoint, std::vector<uint8_t>> in_flight_;
  std::array<uint8_t, kMaxHostFrameBytes> buffer_{};
  TimePoint now_;
  std::vector<CustodyStatus> custody_statuses_{16};
  TimePoint scan_time_;
};

}  // namespace suvi

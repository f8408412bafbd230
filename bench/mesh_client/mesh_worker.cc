#include "mesh_worker.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <queue>

#include "base/system_time.h"

namespace suvi {
namespace {

// A payload repeats this value.
struct PacketId {
  uint32_t flow;
  uint32_t sequence;
};

struct DuePacket {
  bool operator>(const DuePacket& other) const { return time_s > other.time_s; }

  double time_s;
  PacketId id;
};

template <typename T>
T& GetOrAppend(std::vector<T>& values, double position) {
  const auto index = static_cast<size_t>(std::max(position, 0.0));
  if (index >= values.size()) values.resize(index + 1);
  return values[index];
}

class MeshWorker {
 public:
  MeshWorker(const MeshPlan& plan, const MeshPorts& ports)
      : plan_(plan), ports_(ports), next_sequences_(plan.flows.size()) {
    for (uint32_t index = 0; index < plan.flows.size(); ++index) {
      const MeshFlow& flow = plan.flows[index];
      if (ports.contains(flow.source_host)) SchedulePacket({index, 0});
      if (ports.contains(flow.destination_host)) {
        record_.groups[flow.group].expected_count += flow.packet_count;
        missing_count_ += flow.packet_count;
      }
      activity_time_s_ = std::max(activity_time_s_, GetDueTime({index, flow.packet_count}));
    }
  }

  WorkerRecord Run() {
    SleepUntil(plan_.start_time);
    for (bool is_done = false; !is_done && now_s_ < activity_time_s_ + plan_.idle_timeout_s;) {
      const TimePoint poll_time = GetMonotonicTime();
      bool has_sent_all = true;
      for (const auto& [host, port] : ports_) {
        now_s_ = ToSeconds(GetMonotonicTime() - plan_.start_time);
        port->Receive([this, host = host](Bytes payload) { RecordPacket(host, payload); });
        has_sent_all &= SendDuePackets(host, *port);
      }
      is_done = has_sent_all && missing_count_ == 0;
      SleepUntil(poll_time + plan_.poll_interval);
      record_.max_poll_interval_s =
          std::max(record_.max_poll_interval_s, ToSeconds(GetMonotonicTime() - poll_time));
    }
    RecordDisconnections();
    return std::move(record_);
  }

 private:
  using Schedule = std::priority_queue<DuePacket, std::vector<DuePacket>, std::greater<>>;

  [[nodiscard]] double GetDueTime(PacketId id) const {
    return plan_.flows[id.flow].start_s + id.sequence * plan_.flows[id.flow].interval_s;
  }

  void SchedulePacket(PacketId id) {
    const MeshFlow& flow = plan_.flows[id.flow];
    if (id.sequence < flow.packet_count) schedules_[flow.source_host].push({GetDueTime(id), id});
  }

  // Returns whether the host has written its last packet.
  bool SendDuePackets(uint32_t host, MeshPort& port) {
    Schedule& schedule = schedules_[host];
    while (!schedule.empty() && schedule.top().time_s <= now_s_) {
      const PacketId id = schedule.top().id;
      payload_.assign(plan_.payload_size / sizeof(id) + 1, id);
      if (!port.Send(plan_.flows[id.flow].destination_address,
                     {reinterpret_cast<const uint8_t*>(payload_.data()), plan_.payload_size})) {
        break;
      }
      schedule.pop();
      SchedulePacket({id.flow, id.sequence + 1});
      activity_time_s_ = std::max(activity_time_s_, now_s_);
    }
    return port.Flush() && schedule.empty();
  }

  void RecordPacket(uint32_t host, Bytes payload) {
    PacketId id{.flow = UINT32_MAX};
    if (payload.size() == plan_.payload_size) std::memcpy(&id, payload.data(), sizeof(id));
    if (id.flow >= plan_.flows.size() || plan_.flows[id.flow].destination_host != host ||
        !std::equal(payload.begin() + sizeof(id), payload.end(), payload.begin())) {
      ++record_.damaged_count;
      return;
    }
    GroupRecord& group = record_.groups[plan_.flows[id.flow].group];
    uint32_t& next_sequence = next_sequences_[id.flow];
    if (id.sequence < next_sequence) {
      ++group.misordered_count;
      return;
    }
    missing_count_ -= id.sequence + 1 - next_sequence;
    next_sequence = id.sequence + 1;
    activity_time_s_ = std::max(activity_time_s_, now_s_);

    const double delay_s = std::max(now_s_ - GetDueTime(id), 1e-6);
    ++group.received_count;
    ++GetOrAppend(group.delay_counts, std::ceil(std::log(delay_s * 1e6) / std::log(1.02)));
    ++GetOrAppend(group.bin_packet_counts, now_s_ / plan_.bin_s);
    double& max_delay_s = GetOrAppend(group.bin_max_delays_s, now_s_ / plan_.bin_s);
    max_delay_s = std::max(max_delay_s, delay_s);
  }

  void RecordDisconnections() {
    for (const auto& [host, port] : ports_) record_.disconnect_count += port->disconnect_count();
  }

  const MeshPlan& plan_;
  const MeshPorts& ports_;
  std::map<uint32_t, Schedule> schedules_;
  std::vector<uint32_t> next_sequences_;
  std::vector<PacketId> payload_;
  // Packets that can still arrive in order.
  uint64_t missing_count_ = 0;
  double now_s_ = 0;
  double activity_time_s_ = 0;
  WorkerRecord record_;
};

}  // namespace

WorkerRecord RunMeshWorker(const MeshPlan& plan, const MeshPorts& ports) {
  return MeshWorker(plan, ports).Run();
}

}  // namespace suvi

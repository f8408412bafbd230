#pragma once

#include <vector>

#include "core/transport/delivery_history.h"
#include "core/transport/stored_packet.h"

namespace suvi {

// Decides whether a ToR takes another frame from a host, by one account in bytes for each host port
// and channel.
//
// Each byte of an account is in its port's ingress buffer for its class, or in its port's hold
// buffer. A full ingress buffer pauses the class, so congestion soon becomes backpressure. The hold
// buffer takes what waits for another reason, such as an outage, so that the host's other traffic
// goes on. No port takes room from another, and no class from another's ingress buffer.
//
// The ports share one more limit, max_recovery_time. A quarter as much again is divided equally
// among them, so that a port with few packets goes on when others have exhausted it. Likewise, a
// class with few packets goes on when others have exhausted its port's part, or its port's RAM.
//
// While the fabric is short of CPU time, a port that can be paused takes only as many packets as
// it has recently delivered, or as the ToR's ports have on average: a slow port must be able to
// catch up. More would be a standing queue, whose RAM and cache misses cost CPU time. In the
// long cycle, batches are as efficient as they get, and any more lateness only adds heartbeats and
// suspicions. The limit then counts a much shorter time; see journal/overload-feedback.md.
//
// Release never adds to the ingress buffer: a backlog leaves the hold buffer by throttling its host
// slightly, and never by pausing it. The accounts refer to no packet, and can be rebuilt by
// charging those in custody.
//
// A host that was being paused before an outage has no spare rate for a backlog. Its accounts are
// *congested*: they hold nothing more once the outage ends, and throttle the host harder. That
// would also delay its uncongested traffic, so it applies only to a port that has none.
class AdmissionLedger {
 public:
  // All zero without packets.
  struct Account {
    size_t size;
    // The part of `size` that is in the hold buffer.
    size_t held_size;
    // Packets before their first transmission, as the channel counts them.
    size_t queued_count;
    // The part of `size` that was accepted since the last scan, modulo 2^32.
    uint32_t unscanned_size;
    bool is_congested;
    // It has exceeded a short flow's size since it was last empty.
    bool is_long;
  };

  explicit AdmissionLedger(SwitchContext& context)
      : context_(context),
        limits_(context.limits),
        ports_(context.config.host_ports.size()),
        reserved_recovery_time_(limits_.max_recovery_time / 4 / std::ssize(ports_)) {}

  [[nodiscard]] bool HasSentSeveralClasses(HostPortIndex index) const {
    return std::ranges::count_if(context_.counters.host_classes[index], [](const auto& counters) {
             return counters.sent.packets.Get() > 0;
           }) > 1;
  }

  void LoadPorts() const {
    for (const Port& port : ports_) {
      LoadBytes(&port, offsetof(Port, buffers));
      LoadBytes(&port.buffers[kDefaultClass], sizeof(Buffer));
    }
  }

  // Of all ports.
  [[nodiscard]] size_t held_size() const { return held_size_; }

  // What a port may have in its ingress buffer however late the fabric is.
  [[nodiscard]] size_t min_packet_count() const { return min_packet_count_; }

  // The port's packets, in proportion to its bytes in the ingress buffers.
  [[nodiscard]] size_t CountIngressPackets(HostPortIndex index) const {
    size_t count = 0;
    for (const Buffer& buffer : ports_[index].buffers) {
      if (buffer.size > 0) count += buffer.packet_count * buffer.ingress_size() / buffer.size;
    }
    return count;
  }

  [[nodiscard]] bool HasCapacity(HostPortIndex index,
                                 TrafficClass traffic_class = kDefaultClass) const {
    const Port& port = ports_[index];
    const Buffer& buffer = port.buffers[traffic_class];
    return buffer.ingress_size() < limits_.ingress_buffer_size &&
           !ExceedsService(port, buffer, 1) &&
           (port.memory_size < std::max(limits_.custody_memory_size, port.inherited_memory_limit) ||
            buffer.memory_size < limits_.class_memory_reserve) &&
           (recovery_time_ < limits_.max_recovery_time ||
            port.recovery_time < reserved_recovery_time_ ||
            buffer.recovery_time * kTrafficClassCount < reserved_recovery_time_);
  }

  [[nodiscard]] ClassSet GetClassesWithCapacity(HostPortIndex index) const {
    // An empty buffer is below all limits.
    ClassSet classes = kAllClasses;
    for (ClassSet rest = ports_[index].used_classes; rest != 0; rest &= rest - 1) {
      const TrafficClass traffic_class = std::countr_zero(rest);
      if (!HasCapacity(index, traffic_class)) classes &= ~GetClassBit(traffic_class);
    }
    return classes;
  }

  // For a port that can keep one destination's frames back. By a dynamic threshold, congested
  // destinations always leave room for another (Choudhury and Hahne, 1998).
  [[nodiscard]] bool HasCapacity(HostPortIndex index, TrafficClass traffic_class,
                                 const Account& account) const {
    const size_t ingress_size = ports_[index].buffers[traffic_class].ingress_size();
    return HasCapacity(index, traffic_class) &&
           account.size - account.held_size <
               kThresholdFactor * (limits_.ingress_buffer_size - ingress_size);
  }

  // Whether the port's hold buffer takes no more, in the sense of Hold, or a limit on its memory is
  // about to pause it.
  [[nodiscard]] bool IsFull(HostPortIndex index, bool is_stalled) const {
    const Port& port = ports_[index];
    return port.held_size >= GetHoldCapacity(port, is_stalled) ||
           port.memory_size >= limits_.custody_memory_size / 8 * 7 ||
           (recovery_time_ >= limits_.max_recovery_time / 8 * 7 &&
            port.recovery_time >= reserved_recovery_time_ / 8 * 7);
  }
  [[nodiscard]] DeliveryHistory& GetDeliveries(HostPortIndex index) {
    return ports_[index].deliveries;
  }

  [[nodiscard]] bool IsPortCongested(HostPortIndex index) const {
    const Port& port = ports_[index];
    return std::ranges::any_of(port.buffers, [&](const Buffer& buffer) {
      return 2 * buffer.size >= limits_.ingress_buffer_size || ExceedsService(port, buffer, 0.5);
    });
  }

  // Whether the host waits while its port has no capacity. Otherwise it loses packets.
  void SetPausable(HostPortIndex index, bool is_pausable) {
    ports_[index].is_pausable = is_pausable;
  }

  [[nodiscard]] bool AreAllPortsLimitedByService() const {
    return context_.overload.is_fabric_overloaded() &&
           std::ranges::all_of(ports_, &Port::is_pausable);
  }

  // Call once in each batch.
  void AdvanceTime() {
    const Duration interval = context_.now - decay_time_;
    if (interval < limits_.probe_period) return;
    decay_time_ = context_.now;
    for (size_t index = 0; index < ports_.size(); ++index) {
      // A longer interval is a stall of this ToR.
      if (!MayBePaused(index))
        ports_[index].deliveries.AdvanceReadTime(std::min(interval, limits_.dead_interval));
    }
    const Duration horizon =
        context_.overload.is_cycle_long()
            ? limits_.max_round_trip
            : kServiceRoundTrips * (limits_.max_round_trip + limits_.dead_interval);
    const double factor = ToSeconds(horizon) / ToSeconds(horizon + interval);
    const double initial_service_count = limits_.host_rate.GetBytesIn(limits_.max_round_trip) /
                                         static_cast<double>(limits_.host_mtu);
    for (TrafficClass traffic_class = 0; traffic_class < kTrafficClassCount; ++traffic_class) {
      double total_count = 0;
      int busy_port_count = 0;
      for (Port& port : ports_) {
        Buffer& buffer = port.buffers[traffic_class];
        buffer.service_count *= factor;
        if (buffer.size == 0) {
          // An idle port has shown nothing about the service, so its next flow starts at full rate.
          buffer.service_count = std::max(buffer.service_count, initial_service_count);
          continue;
        }
        total_count += buffer.service_count;
        ++busy_port_count;
      }
      mean_service_counts_[traffic_class] = total_count / std::max(busy_port_count, 1);
    }
  }

  // A new packet is charged to its port at once, and to its account when it joins its channel.
  void ChargePort(Packet& packet) {
    packet.charge = std::max<size_t>(packet.ip_size, limits_.min_charge * packet.packet_count);
    packet.scan_index = scan_index_;
    AddToPort(packet, 1);
  }
  // For a packet that is charged only to its port. A lower class takes it even while paused, and a
  // higher one is never paused by it.
  bool TryChangeClass(Packet& packet, TrafficClass traffic_class) {
    const size_t max_size = traffic_class < packet.traffic_class
                                ? limits_.ingress_buffer_size / 2
                                : kFollowerFactor * limits_.ingress_buffer_size;
    if (ports_[packet.source_port].buffers[traffic_class].ingress_size() >= max_size) return false;
    AddToPort(packet, -1);
    packet.traffic_class = traffic_class;
    AddToPort(packet, 1);
    return true;
  }
  static void ChargeAccount(Account& account, const Packet& packet) {
    account.size += packet.charge;
    account.unscanned_size += packet.charge;
  }

  // Returns whether `account` still has a packet of the previous scan; see CustodyStatus. Call it
  // for each account, with every packet charged, and then EndScan.
  static bool ScanAccount(Account& account) {
    return account.size != 0 &&
           static_cast<uint32_t>(account.size) != std::exchange(account.unscanned_size, 0);
  }
  void EndScan() { ++scan_index_; }

  // Moves bytes to the hold buffer while it has room, until `account` has `max_held_size` there.
  void Hold(HostPortIndex index, TrafficClass traffic_class, Account& account,
            bool is_stalled = false, size_t max_held_size = SIZE_MAX) {
    Port& port = ports_[index];
    const size_t capacity = GetHoldCapacity(port, is_stalled);
    const size_t room = capacity - std::min(capacity, port.held_size);
    const size_t held_size = std::min({account.size, max_held_size, account.held_size + room});
    if (held_size > account.held_size)
      SetHeldSize(port, port.buffers[traffic_class], account, held_size);
  }

  // A start calls it for all accounts before any other Hold. The classes of a port share its hold
  // buffer, and one that got less of it than before would look like an excess.
  void HoldOverflow(HostPortIndex index, TrafficClass traffic_class, Account& account) {
    const size_t size = ports_[index].buffers[traffic_class].ingress_size();
    const size_t overflow = size - std::min(size, GetFollowerLimit() - limits_.host_mtu);
    Hold(index, traffic_class, account, /*is_stalled=*/true, account.held_size + overflow);
  }

  // A successor's buffers can be smaller than what it restores. The excess, and in that case half
  // of the ingress buffer, overfills the hold buffer, so that it does not pause the host.
  void HoldExcess(HostPortIndex index, TrafficClass traffic_class, Account& account) {
    Port& port = ports_[index];
    Buffer& buffer = port.buffers[traffic_class];
    const size_t size = buffer.ingress_size();
    // A buffer with any room takes this much.
    const size_t record_size = context_.config.max_run_packet_count * limits_.host_mtu;
    // Each start would add to what followers have caused.
    if (HasSentSeveralClasses(index) && size < GetFollowerLimit()) return;
    const bool has_excess = size + port.held_size >=
                            limits_.ingress_buffer_size +
                                ScaleHoldSize(port, limits_.stalled_hold_buffer_size) + record_size;
    const size_t kept_size = has_excess
                                 ? limits_.ingress_buffer_size / 2
                                 : limits_.ingress_buffer_size + record_size - limits_.host_mtu;
    const size_t excess = size - std::min(size, kept_size);
    SetHeldSize(port, buffer, account, std::min(account.size, account.held_size + excess));
  }

  // After HoldExcess, does the same for custody_memory_size, until the excess has left.
  void AllowExcessMemory() {
    for (Port& port : ports_) {
      if (port.held_size > ScaleHoldSize(port, limits_.stalled_hold_buffer_size)) {
        port.inherited_memory_limit = port.memory_size + limits_.custody_memory_size;
      }
    }
  }

  // For a packet that leaves the channel of `account`, and stays in custody.
  void DetachAccount(Account& account, Packet& packet) {
    Discharge(account, packet);
    ChargePort(packet);
  }

  // Ends custody of the packet, and adds it to `outcome`.
  void Release(Account& account, Packet* packet, Counter& outcome) {
    Discharge(account, *packet);
    context_.counters.custody_status.RecordLoss(
        packet->source_port, context_.config.addresses.GetHostIndex(packet->destination),
        context_.now);
    CommitLoss(*context_.custody, packet->slot, context_.counters, outcome);
    context_.pool.Release(packet);
  }

  // As Release for a delivered packet, but its custody ends at the next CommitConfirmations. By
  // then its record has been prefetched, and one commit covers several packets.
  void Confirm(Account& account, Packet* packet) {
    Discharge(account, *packet);
    ports_[packet->source_port].deliveries.RecordDelivery(
        packet->destination, packet->destination.rack == context_.config.id);
    PrefetchLine(context_.custody->slots().GetRecord(packet->slot));
    PrefetchLine(&context_.counters.bucket_confirmations[packet->counter_bucket]);
    confirmed_.PushBack(packet);
  }
  void CommitConfirmations() {
    while (!confirmed_.empty()) {
      size_t count = suvi::CommitConfirmations(*context_.custody, confirmed_, context_.counters);
      while (count-- > 0) context_.pool.Release(confirmed_.PopFront());
    }
  }

 private:
  // A lone account may fill three quarters of the ingress buffer.
  static constexpr size_t kThresholdFactor = 3;
  // With packets that follow their flow into it, a class may have this many ingress buffers.
  static constexpr size_t kFollowerFactor = 2;
  // A backlog shrinks by at least 3% of what is delivered, which a load of 95% leaves spare.
  static constexpr size_t kDecayDivisor = 32;
  static constexpr size_t kCongestedDecayDivisor = 4;
  // In units of RackWindow's target. Packets spend one in the fabric, and the rest keeps it busy.
  static constexpr int kServiceRoundTrips = 2;
  // Packets spend about twice max_round_trip in custody in a punctual long cycle.
  static constexpr int kPunctualServiceFactor = 3;
  // A port may have this many packets more than it has delivered, so ports converge to equal rates.
  static constexpr size_t kExtraPacketCount = 24;
  // Of the ingress buffer, for switches that are late whatever they are sent.
  static constexpr size_t kMinBufferDivisor = 16;
  static constexpr Duration kUnaffectedFlowTimeout = std::chrono::milliseconds(250);

  // Sums over a port's packets and accounts of one class.
  struct Buffer {
    [[nodiscard]] size_t ingress_size() const { return size - held_size; }

    size_t size = 0;
    size_t held_size = 0;
    size_t memory_size = 0;
    size_t packet_count = 0;
    Duration recovery_time{};
    // Packets that have left custody, with an exponential decay.
    double service_count = 0;
    // Until then, the buffer counts as having traffic that is neither congested nor held.
    TimePoint unaffected_flow_end_time = TimePoint::min();
  };

  struct Port {
    // These three are sums over `buffers`.
    size_t held_size = 0;
    size_t memory_size = 0;
    Duration recovery_time{};
    // See AllowExcessMemory.
    size_t inherited_memory_limit = 0;
    bool is_pausable = true;
    // Those whose buffer has ever had a packet.
    ClassSet used_classes = 0;
    DeliveryHistory deliveries;
    PerClass<Buffer> buffers;
  };

  // An automatic hold buffer is in bytes, but beside an explicit ingress_buffer each packet is
  // charged as a full one. Returns `size` in units of those charges, by the sizes of the slots.
  [[nodiscard]] size_t ScaleHoldSize(const Port& port, size_t size) const {
    if (limits_.min_charge == 0 || context_.config.settings.hold_buffer) return size;
    constexpr size_t kSlotOverhead = sizeof(Packet) + sizeof(PacketRecord) + kStoredPacketOffset;
    size_t packet_count = 0;
    for (const Buffer& buffer : port.buffers) packet_count += buffer.packet_count;
    if (packet_count == 0) return size;
    const size_t slot_size = port.memory_size / packet_count;
    const size_t packet_size =
        std::max(slot_size - std::min(slot_size, kSlotOverhead), slot_size / 4);
    return size * limits_.min_charge / std::clamp<size_t>(packet_size, 1, limits_.min_charge);
  }

  [[nodiscard]] size_t GetHoldCapacity(const Port& port, bool is_stalled) const {
    return ScaleHoldSize(port,
                         is_stalled ? limits_.stalled_hold_buffer_size : limits_.hold_buffer_size);
  }

  // A full port can also have paused only the senders to one destination.
  [[nodiscard]] bool MayBePaused(HostPortIndex index) const {
    return GetClassesWithCapacity(index) != kAllClasses || IsFull(index, /*is_stalled=*/true) ||
           !context_.custody->HasPacketSlotFor(index);
  }

  // With flows that change their class, an ingress buffer has fewer bytes than this.
  [[nodiscard]] size_t GetFollowerLimit() const {
    return kFollowerFactor * limits_.ingress_buffer_size +
           2 * context_.config.max_run_packet_count * limits_.host_mtu;
  }

  // See journal/bugs/recovery-outlasts-hold-timeout.md for the measurements.
  static Duration EstimateRecoveryTime(const Packet& packet) {
    constexpr size_t kPacketTimeNs = 400;
    return std::chrono::nanoseconds(kPacketTimeNs + PacketPool::GetSlotSize(packet.slot) /
                                                        SwitchLimits::kRecoveredBytesPerNs);
  }
  // `count` is 1 or -1.
  void AddToPort(const Packet& packet, ptrdiff_t count) {
    Port& port = ports_[packet.source_port];
    Buffer& buffer = port.buffers[packet.traffic_class];
    const size_t memory_size = count * PacketPool::GetSlotSize(packet.slot);
    const Duration recovery_time = count * EstimateRecoveryTime(packet);
    port.used_classes |= GetClassBit(packet.traffic_class);
    buffer.size += count * packet.charge;
    buffer.packet_count += count * packet.packet_count;
    buffer.memory_size += memory_size;
    port.memory_size += memory_size;
    buffer.recovery_time += recovery_time;
    port.recovery_time += recovery_time;
    recovery_time_ += recovery_time;
  }

  void SetHeldSize(Port& port, Buffer& buffer, Account& account, size_t held_size) {
    const size_t increase = held_size - std::exchange(account.held_size, held_size);
    buffer.held_size += increase;
    port.held_size += increase;
    held_size_ += increase;
  }

  // Whether the packets in the ingress buffer have reached `fraction` of their limit under
  // overload.
  [[nodiscard]] bool ExceedsService(const Port& port, const Buffer& buffer, double fraction) const {
    if (!context_.overload.is_fabric_overloaded() || !port.is_pausable) return false;
    double service_count =
        std::max(buffer.service_count, mean_service_counts_[&buffer - port.buffers.data()]);
    if (context_.overload.is_cycle_long() && !context_.overload.is_fabric_late())
      service_count *= kPunctualServiceFactor;
    const double max_count =
        std::max(service_count + kExtraPacketCount, static_cast<double>(min_packet_count_));
    return static_cast<double>(buffer.packet_count * buffer.ingress_size()) >
           fraction * max_count * static_cast<double>(buffer.size);
  }

  // Only a delivery without a backlog shows congestion. Acknowledgments come in bursts, so the
  // threshold that ends it is much lower.
  void UpdateCongestion(const Port& port, const Buffer& buffer, Account& account) const {
    if (account.size == 0) {
      account.is_congested = account.is_long = false;
    } else if (account.held_size == 0) {
      const size_t eighths = account.is_congested ? 4 : 7;
      account.is_congested =
          port.is_pausable && (buffer.ingress_size() >= limits_.ingress_buffer_size / 8 * eighths ||
                               ExceedsService(port, buffer, static_cast<double>(eighths) / 8));
    }
  }

  void Discharge(Account& account, const Packet& packet) {
    Port& port = ports_[packet.source_port];
    Buffer& buffer = port.buffers[packet.traffic_class];
    account.size -= packet.charge;
    if (packet.scan_index == scan_index_) account.unscanned_size -= packet.charge;
    UpdateCongestion(port, buffer, account);
    AddToPort(packet, -1);
    buffer.service_count += packet.packet_count;
    if (account.held_size == 0) {
      if (!account.is_congested)
        buffer.unaffected_flow_end_time = context_.now + kUnaffectedFlowTimeout;
      return;
    }
    const size_t divisor = account.is_congested && context_.now >= buffer.unaffected_flow_end_time
                               ? kCongestedDecayDivisor
                               : kDecayDivisor;
    const size_t decay = std::min(packet.charge / divisor + 1, account.held_size);
    SetHeldSize(port, buffer, account, std::min(account.held_size - decay, account.size));
    if (port.held_size <= ScaleHoldSize(port, limits_.stalled_hold_buffer_size))
      port.inherited_memory_limit = 0;
  }

  SwitchContext& context_;
  const SwitchLimits& limits_;
  std::vector<Port> ports_;
  // For each port.
  Duration reserved_recovery_time_;
  Duration recovery_time_{};
  size_t held_size_ = 0;
  uint16_t scan_index_ = 0;
  // Of the ports that have packets of the class.
  PerClass<double> mean_service_counts_{};
  size_t min_packet_count_ = std::max(
      limits_.ingress_buffer_size / limits_.host_mtu / kMinBufferDivisor, kExtraPacketCount);
  TimePoint decay_time_ = context_.now;
  SentQueue confirmed_;
};

}  // namespace suvi

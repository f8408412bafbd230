#pragma once

#include <vector>

#include "core/transport/stored_packet.h"

namespace suvi {

// Decides whether a ToR takes another frame from a host, by one account in bytes for each host port
// and destination.
//
// Each byte of an account is in its port's ingress buffer or in its port's hold buffer. A full
// ingress buffer pauses the port, so congestion soon becomes backpressure. The hold buffer takes
// what waits for another reason, such as an outage, so that the host's other traffic goes on. No
// port takes room from another.
//
// The ports share one more limit, max_recovery_time. A quarter as much again is divided equally
// among them, so that a port with few packets goes on when others have exhausted it.
//
// While the fabric is short of CPU time, a port that can be paused takes only as many packets as
// it has recently delivered. More would be a standing queue, whose RAM and cache misses cost CPU
// time.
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
  };

  explicit AdmissionLedger(SwitchContext& context)
      : context_(context),
        limits_(context.limits),
        ports_(context.config.host_ports.size()),
        reserved_recovery_time_(limits_.max_recovery_time / 4 / std::ssize(ports_)),
        accounts_(MemoryMap::CreateOnHeap(context.config.addresses.host_count() * ports_.size() *
                                          sizeof(Account))) {}

  // The accounts of the channel with this pool index, by host port.
  [[nodiscard]] std::span<Account> GetAccounts(size_t channel_index) const {
    return {reinterpret_cast<Account*>(accounts_.bytes().data()) + channel_index * ports_.size(),
            ports_.size()};
  }

  // What a port may have in its ingress buffer however late the fabric is.
  [[nodiscard]] size_t min_packet_count() const { return min_packet_count_; }

  // The port's packets, in proportion to its bytes in the ingress buffer.
  [[nodiscard]] size_t CountIngressPackets(HostPortIndex index) const {
    const Port& port = ports_[index];
    return port.size == 0 ? 0 : port.packet_count * GetIngressSize(index) / port.size;
  }

  [[nodiscard]] size_t GetIngressSize(HostPortIndex index) const {
    return ports_[index].size - ports_[index].held_size;
  }

  [[nodiscard]] bool HasCapacity(HostPortIndex index) const {
    return GetIngressSize(index) < limits_.ingress_buffer_size &&
           !ExceedsService(ports_[index], 1) &&
           ports_[index].memory_size <
               std::max(limits_.custody_memory_size, ports_[index].inherited_memory_limit) &&
           (recovery_time_ < limits_.max_recovery_time ||
            ports_[index].recovery_time < reserved_recovery_time_);
  }

  // For a port that can keep one destination's frames back. By a dynamic threshold, congested
  // destinations always leave room for another (Choudhury and Hahne, 1998).
  [[nodiscard]] bool HasCapacity(HostPortIndex index, const Account& account) const {
    return HasCapacity(index) &&
           account.size - account.held_size <
               kThresholdFactor * (limits_.ingress_buffer_size - GetIngressSize(index));
  }

  // Whether the host waits while its port has no capacity. Otherwise it loses packets.
  void SetPausable(HostPortIndex index, bool is_pausable) {
    ports_[index].is_pausable = is_pausable;
  }

  // Call once in each batch.
  void DecayServiceCounts() {
    const Duration interval = context_.now - decay_time_;
    if (interval < limits_.probe_period) return;
    decay_time_ = context_.now;
    const Duration horizon = kServiceRoundTrips * (limits_.max_round_trip + limits_.dead_interval);
    const double factor = ToSeconds(horizon) / ToSeconds(horizon + interval);
    for (Port& port : ports_) port.service_count *= factor;
  }

  // A new packet is charged to its port at once, and to its account when it joins its channel.
  void ChargePort(Packet& packet) {
    Port& port = ports_[packet.source_port];
    packet.charge = std::max<size_t>(packet.ip_size, limits_.min_charge);
    packet.scan_index = scan_index_;
    port.size += packet.charge;
    port.memory_size += PacketPool::GetSlotSize(packet.slot);
    ++port.packet_count;
    AddRecoveryTime(port, EstimateRecoveryTime(packet));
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
  void Hold(HostPortIndex index, Account& account, bool is_stalled = false,
            size_t max_held_size = SIZE_MAX) {
    Port& port = ports_[index];
    const size_t capacity =
        is_stalled ? limits_.stalled_hold_buffer_size : limits_.hold_buffer_size;
    const size_t room = capacity - std::min(capacity, port.held_size);
    const size_t held_size = std::min({account.size, max_held_size, account.held_size + room});
    if (held_size > account.held_size) SetHeldSize(port, account, held_size);
  }

  // A successor's buffers can be smaller than what it restores. The excess, and in that case half
  // of the ingress buffer, overfills the hold buffer, so that it does not pause the host.
  void HoldExcess(HostPortIndex index, Account& account) {
    const bool has_excess = ports_[index].size >= limits_.ingress_buffer_size +
                                                      limits_.stalled_hold_buffer_size +
                                                      limits_.host_mtu;
    const size_t size = GetIngressSize(index);
    const size_t excess = size - std::min(size, limits_.ingress_buffer_size / (has_excess ? 2 : 1));
    SetHeldSize(ports_[index], account, std::min(account.size, account.held_size + excess));
  }

  // After HoldExcess, does the same for custody_memory_size, until the excess has left.
  void AllowExcessMemory() {
    for (Port& port : ports_) {
      if (port.held_size > limits_.stalled_hold_buffer_size) {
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
    PrefetchLine(context_.custody->slots().GetRecord(packet->slot));
    PrefetchLine(packet->ip_packet() + kFlowBucketOffset);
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
  // A backlog shrinks by at least 3% of what is delivered, which a load of 95% leaves spare.
  static constexpr size_t kDecayDivisor = 32;
  static constexpr size_t kCongestedDecayDivisor = 4;
  // In units of RackWindow's target. Packets spend one in the fabric, and the rest keeps it busy.
  static constexpr int kServiceRoundTrips = 2;
  // A port may have this many packets more than it has delivered, so ports converge to equal rates.
  static constexpr size_t kExtraPacketCount = 24;
  // Of the ingress buffer, for switches that are late whatever they are sent.
  static constexpr size_t kMinBufferDivisor = 16;
  static constexpr Duration kUnaffectedFlowTimeout = std::chrono::milliseconds(250);

  // Sums over the port's packets and accounts.
  struct Port {
    size_t size = 0;
    size_t held_size = 0;
    size_t memory_size = 0;
    // See AllowExcessMemory.
    size_t inherited_memory_limit = 0;
    bool is_pausable = true;
    // Until then, the port counts as having traffic that is neither congested nor held.
    TimePoint unaffected_flow_end_time = TimePoint::min();
    size_t packet_count = 0;
    Duration recovery_time{};
    // Packets that have left custody, with an exponential decay.
    double service_count = 0;
  };

  // See journal/bugs/recovery-outlasts-hold-timeout.md for the measurements.
  static Duration EstimateRecoveryTime(const Packet& packet) {
    constexpr size_t kPacketTimeNs = 400;
    constexpr size_t kBytesPerNs = 2;
    return std::chrono::nanoseconds(kPacketTimeNs +
                                    PacketPool::GetSlotSize(packet.slot) / kBytesPerNs);
  }
  void AddRecoveryTime(Port& port, Duration duration) {
    port.recovery_time += duration;
    recovery_time_ += duration;
  }

  static void SetHeldSize(Port& port, Account& account, size_t held_size) {
    port.held_size += held_size - std::exchange(account.held_size, held_size);
  }

  // Whether the packets in the ingress buffer have reached `fraction` of their limit under
  // overload.
  [[nodiscard]] bool ExceedsService(const Port& port, double fraction) const {
    if (!context_.overload.is_fabric_overloaded() || !port.is_pausable) return false;
    const double max_count =
        std::max(port.service_count + kExtraPacketCount, static_cast<double>(min_packet_count_));
    return static_cast<double>(port.packet_count * (port.size - port.held_size)) >
           fraction * max_count * static_cast<double>(port.size);
  }

  // Only a delivery without a backlog shows congestion. Acknowledgments come in bursts, so the
  // threshold that ends it is much lower.
  void UpdateCongestion(const Port& port, Account& account) const {
    const size_t ingress_size = port.size - port.held_size;
    if (account.size == 0) {
      account.is_congested = false;
    } else if (account.held_size == 0) {
      const size_t eighths = account.is_congested ? 4 : 7;
      account.is_congested =
          port.is_pausable && (ingress_size >= limits_.ingress_buffer_size / 8 * eighths ||
                               ExceedsService(port, static_cast<double>(eighths) / 8));
    }
  }

  void Discharge(Account& account, const Packet& packet) {
    Port& port = ports_[packet.source_port];
    account.size -= packet.charge;
    if (packet.scan_index == scan_index_) account.unscanned_size -= packet.charge;
    UpdateCongestion(port, account);
    port.size -= packet.charge;
    port.memory_size -= PacketPool::GetSlotSize(packet.slot);
    --port.packet_count;
    ++port.service_count;
    AddRecoveryTime(port, -EstimateRecoveryTime(packet));
    if (account.held_size == 0) {
      if (!account.is_congested)
        port.unaffected_flow_end_time = context_.now + kUnaffectedFlowTimeout;
      return;
    }
    const size_t divisor = account.is_congested && context_.now >= port.unaffected_flow_end_time
                               ? kCongestedDecayDivisor
                               : kDecayDivisor;
    const size_t decay = std::min(packet.charge / divisor + 1, account.held_size);
    SetHeldSize(port, account, std::min(account.held_size - decay, account.size));
    if (port.held_size <= limits_.stalled_hold_buffer_size) port.inherited_memory_limit = 0;
  }

  SwitchContext& context_;
  const SwitchLimits& limits_;
  std::vector<Port> ports_;
  // For each port.
  Duration reserved_recovery_time_;
  Duration recovery_time_{};
  uint16_t scan_index_ = 0;
  size_t min_packet_count_ = std::max(
      limits_.ingress_buffer_size / limits_.host_mtu / kMinBufferDivisor, kExtraPacketCount);
  TimePoint decay_time_ = context_.now;
  MemoryMap accounts_;
  SentQueue confirmed_;
};

}  // namespace suvi

// The frames of traffic hosts. All are Ethernet, IPv4 without options and UDP without a checksum.
//
// Data: the two UDP ports encode the flow's index plus an offset that the run id selects, so every
// flow has its own 5-tuple and a packet of another run decodes to no flow. The IP identification
// holds bits 0 to 15 of the sequence number. The payload holds as much of the following as fits:
//
//   | sequence bits 16-23 | bits 24-31 | send time in us (4 bytes, if 8 fit) | pattern ... |
//
// The pattern depends on run, flow, sequence and send time. An empty payload is a query.
//
// Notice: the source port is kNoticePort, and the destination port is lower by the DSCP, because a
// 5-tuple stays in order across classes. The IP identification repeats the check.
//
//   | run tag (4) | subject (4) | value (4) | kind (2) | check (2) |
#pragma once

#include <optional>
#include <variant>

#include "lab/workload/flow_table.h"
#include "management/topology/topology.h"

namespace suvi {

enum class NoticeKind : uint8_t {
  kQuery,       // Asks for the outcome of flow `subject`, in order behind that flow's data.
  kCompleted,   // All packets of flow `subject` arrived. `value` is a FlowOutcome.
  kIncomplete,  // A query arrived, and packets of flow `subject` did not.
  kPing,
  kPong,
  // The kinds from here on go to any host of another machine.
  kEvent,  // Event `subject` occurred; it is entry `value` of the sending machine's log.
  kPoll,   // Asks for the log from entry `value` on.
  kPollReply,
  kBacklog,  // Data has had to wait for the sending host, and still arrives there.
};

struct Notice {
  NoticeKind kind = NoticeKind::kPing;
  // The destination of a notice to send, or the source of a received one.
  HostIndex peer = 0;
  uint32_t subject = 0;
  uint32_t value = 0;
};

// The `value` of kCompleted and kIncomplete: | delivery time (31 bits) | is_answer (1 bit) |.
class FlowOutcome {
 public:
  FlowOutcome() = default;
  explicit FlowOutcome(uint32_t value) : value_(value) {}
  // `time` is when the flow's last packet arrived. It is rounded up, so that none seems early.
  static FlowOutcome FromDelivery(Duration time) { return FlowOutcome(CountUnits(time) << 1); }

  [[nodiscard]] uint32_t Encode(bool is_answer) const { return value_ | uint32_t{is_answer}; }
  // The notice answers a query.
  [[nodiscard]] bool is_answer() const { return (value_ & 1) != 0; }
  // Times repeat after 9 minutes. Returns the one nearest to `now`.
  [[nodiscard]] Duration GetDeliveryTime(Duration now) const {
    const auto offset = static_cast<int32_t>((value_ & ~1U) - FromDelivery(now).value_) / 2;
    return (CountUnits(now) + offset) * kTimeUnit;
  }

 private:
  static constexpr Duration kTimeUnit{256};

  static int64_t CountUnits(Duration time) { return (time + kTimeUnit - Duration(1)) / kTimeUnit; }

  uint32_t value_ = 0;
};

struct DataPacket {
  FlowIndex flow = 0;
  uint32_t sequence = 0;
  // From the start of the run, modulo 2^32. Empty if the payload is too short for it.
  std::optional<uint32_t> send_time_us;
  bool is_intact = false;
};

struct ArpRequest {
  MacAddress sender_mac{};
  Ipv4Address sender_address = 0;
};

enum class UnusableFrame : uint8_t {
  kNotIp,
  kFromGateway,  // An ICMP error or a request of `suvi ping`, which no ToR counts as delivered.
  kForeign,      // An IP packet of another run or program.
  kCorrupted,    // A bad IP header, a changed DSCP, a bad notice, or a packet for another host.
};

using ReceivedFrame = std::variant<DataPacket, Notice, ArpRequest, UnusableFrame>;

// Returns the largest number of packets whose sequence numbers a flow can encode.
constexpr uint64_t GetMaxPacketCount(uint16_t packet_bytes) {
  return packet_bytes == 1 ? uint64_t{1} << 24 : UINT32_MAX;
}

// Each Write function fills `buffer` from its start and returns the frame's size.
class FrameCodec {
 public:
  // `topology` and `flows` must outlive the codec.
  FrameCodec(const Topology& topology, const FlowTable& flows, uint64_t run_id);

  [[nodiscard]] size_t WriteData(FlowIndex flow, uint32_t sequence, uint32_t send_time_us,
                                 MutableBytes buffer) const;
  [[nodiscard]] size_t WriteNotice(HostIndex source, const Notice& notice,
                                   MutableBytes buffer) const;
  // Writes the reply to `request` or, without one, a request for the gateway's address.
  [[nodiscard]] size_t WriteArp(HostIndex source, const std::optional<ArpRequest>& request,
                                MutableBytes buffer) const;
  [[nodiscard]] ReceivedFrame Parse(HostIndex receiver, Bytes frame) const;

  // Returns the flow that the bytes at the UDP ports of `frame` encode, and checks nothing else.
  [[nodiscard]] std::optional<FlowIndex> PeekFlow(Bytes frame) const;

  // These two return the HashFlow of a flow's packets, and of the notices between two hosts.
  [[nodiscard]] uint32_t GetFlowHash(FlowIndex flow) const;
  static uint32_t GetNoticeHash(Ipv4Address source, Ipv4Address destination, uint8_t dscp);

  // These two return the class that the fabric assigns to a flow's packets, and to a notice.
  [[nodiscard]] TrafficClass GetFlowClass(FlowIndex flow) const;
  [[nodiscard]] TrafficClass GetNoticeClass(HostIndex source, const Notice& notice) const;

  // The source port is in the high half. It is that of flow 0 plus `flow`, modulo 1,024.
  [[nodiscard]] uint32_t GetPorts(FlowIndex flow) const;
  [[nodiscard]] RackId GetRack(HostIndex host) const { return hosts_[host].rack; }

 private:
  struct Host {
    Ipv4Address address;
    RackId rack;
  };

  size_t WriteHeaders(HostIndex source, HostIndex destination, uint32_t ports, uint8_t dscp,
                      uint16_t identification, size_t payload_size, uint8_t* frame) const;
  [[nodiscard]] FlowKey MakeKey(HostIndex source, HostIndex destination, uint32_t ports) const;
  [[nodiscard]] uint8_t GetNoticeDscp(const Notice& notice) const;
  [[nodiscard]] std::optional<FlowIndex> FindFlow(uint32_t ports) const;
  [[nodiscard]] uint16_t GetSequenceMask(FlowIndex flow) const;
  [[nodiscard]] const uint8_t* GetPattern(const DataPacket& packet) const;
  [[nodiscard]] ReceivedFrame ParseArp(HostIndex receiver, Bytes packet) const;
  [[nodiscard]] ReceivedFrame ParseNotice(HostIndex receiver, Bytes packet) const;
  [[nodiscard]] ReceivedFrame ParseFlowPacket(HostIndex receiver, Bytes packet) const;
  [[nodiscard]] DataPacket ParseData(FlowIndex flow, Bytes packet) const;

  const AddressPlan& addresses_;
  const ClassPlan& classes_;
  const FlowTable& flows_;
  uint64_t run_key_;
  uint64_t port_offset_;
  // Of a flow in the highest class. Notices that belong to no flow carry it.
  uint8_t signal_dscp_ = 0;
  std::vector<Host> hosts_;
  std::vector<uint8_t> patterns_;
};

}  // namespace suvi

#pragma once

#include <vector>

#include "core/link/ack_queue.h"
#include "core/link/class_queue.h"
#include "core/link/datagram_writer.h"

namespace suvi {

// The records that wait for one link, and their scheduler. Acknowledgments go first. A
// ClassScheduler chooses among the classes of the others, and a ClassQueue within each. A request
// for an acknowledgment waits among the data, so that its answer shows what became of the copies
// that were sent before it.
//
// Each class is bounded in time, as in CoDel (RFC 8289): once waits have stayed above queue_timeout
// for as long again, records with such a wait are discarded. So no queue keeps its link full long
// after its senders have moved to other paths. The classes share transit_buffer, and the lowest one
// gives way when that is full.
class LinkQueue {
 public:
  LinkQueue(SwitchContext& context, PortIndex port)
      : context_(context), counters_(context.counters.links[port]), port_(port) {
    for (LinkClassCounters& counters : counters_.classes) counters.queue_bytes.Set(0);
  }

  [[nodiscard]] size_t byte_count() const { return byte_count_; }
  [[nodiscard]] size_t packet_count() const { return data_count_ + control_count_; }
  [[nodiscard]] size_t data_count() const { return data_count_; }
  [[nodiscard]] bool has_acks() const { return !acks_.empty(); }
  // The bytes of the acknowledgments, of `traffic_class` and of the higher classes.
  [[nodiscard]] size_t GetByteCountUpTo(TrafficClass traffic_class) const {
    size_t byte_count = byte_count_;
    for (size_t index = kTrafficClassCount - 1; index > traffic_class; --index)
      byte_count -= classes_[index].byte_count;
    return byte_count;
  }
  // A running total of the class's data records and requests.
  [[nodiscard]] uint64_t GetSentByteCount(TrafficClass traffic_class) const {
    return counters_.classes[traffic_class].tx_bytes.Get();
  }
  // Whether this ToR's own data in the class is less than the class can send with `budget`.
  // Transit data of the class does not count, since it takes only its fair share.
  [[nodiscard]] bool HasLocalCapacity(TrafficClass traffic_class, double budget) const;
  // The size of the first record of a class if that is a retransmission, and otherwise zero.
  [[nodiscard]] size_t GetNextRetransmissionSize() const;
  // Among the records that begin within the first `budget` bytes of their class.
  [[nodiscard]] size_t GetLargestRecordSize(double budget);

  // Takes the packet. If the queue is full, it discards that or another one.
  void Push(Packet* packet) { Push(packet, context_.now); }
  void Push(Packet* packet, TimePoint queue_time);
  // For an acknowledgment without a Packet; see AckQueue::PushBack.
  template <typename Writer>
  void PushAck(RoutedRecord record, TimePoint ready_time, Writer write_record) {
    if (control_count_ >= context_.limits.ack_buffer) return CountDiscard(record);
    ++control_count_;
    byte_count_ += acks_.PushBack({ready_time, route_version_},
                                  record.bytes().size() + kMaxAddedSize, write_record);
  }

  // Prepares for WriteAcks and WriteData.
  void PrefetchFronts() const {
    ForEachWaitingClass([&](TrafficClass index) {
      PrefetchLine(&counters_.classes[index]);
      classes_[index].records.PrefetchFronts();
    });
    acks_.PrefetchFront();
  }
  void LoadAckBuffer() const { acks_.LoadBuffer(); }

  // The switch's own stall is no sign of congestion. But a record that waits through a second one
  // is in a queue that the switch is too slow to drain.
  void HandleStall(Duration duration);

  // The routes have changed, so ExtractIf must see each present record before it is sent.
  void RequireCheck() {
    ++route_version_;
    unchecked_count_ = packet_count();
  }
  [[nodiscard]] bool has_unchecked_records() const { return unchecked_count_ > 0; }
  // Moves the unchecked packets for which `predicate` holds to `extracted`. In each class, it stops
  // once those that it keeps fill `budget` bytes, so its work follows what is moved or sent, not
  // the backlog.
  void ExtractIf(double budget, absl::FunctionRef<bool(RoutedRecord)> predicate,
                 PacketQueue& extracted);

  // Writes the acknowledgments, and the requests before each class's first data record, and keeps
  // them.
  void CopyControlRecords(double budget, DatagramWriter& writer);

  // Both write records until `writer` has used `budget` bytes. Expired copies are discarded.
  void WriteAcks(double budget, DatagramWriter& writer);
  // Returns whether it wrote a data record.
  bool WriteData(double budget, Rate rate, DatagramWriter& writer);
  // Updates the gauges.
  void PublishByteCounts();

 private:
  struct Class {
    size_t byte_count = 0;
    // Of the data records that start at this switch, and the number of the others.
    size_t local_byte_count = 0;
    uint32_t transit_count = 0;
    // What its data records take of transit_buffer.
    uint32_t slot_count = 0;
    // kNever unless the longest flows' latest record waited longer than queue_timeout.
    TimePoint discard_time = kNever;
    ClassQueue records;
    // Since its latest record was written.
    bool has_overflowed = false;
  };

  struct Stall {
    TimePoint end_time;
    Duration duration;
  };

  template <typename Visitor>
  void ForEachWaitingClass(Visitor visit) const {
    for (ClassSet rest = waiting_; rest != 0; rest &= rest - 1) visit(std::countr_zero(rest));
  }
  [[nodiscard]] size_t CountSlots(const Packet& packet) const;
  // Does nothing unless this is a ToR that has transit data in the class.
  void OrderFairly(TrafficClass traffic_class);
  // The class that loses a record when one of `arriving_class` finds the buffer full.
  [[nodiscard]] TrafficClass FindVictimClass(TrafficClass arriving_class) const;
  // Discards other records until `arrival` fits. Returns false if that has to give way instead.
  [[gnu::noinline]] bool MakeRoom(const Packet& arrival);
  // These update the counts for a record that has left its list. The second returns `packet`.
  void ReleaseBytes(size_t size, uint16_t route_version);
  Packet* Release(Packet* packet);
  void ReleaseAck(const AckQueue::Entry& entry);
  // Flags a record that has waited in a stall, and returns the duration of its first one.
  Duration MarkStall(Packet& packet) const;
  bool IsStandingQueue(Class& queue, Duration wait, double relative_length) const;
  [[gnu::noinline]] void CountDiscard(RoutedRecord record, size_t packet_count = 1);
  [[gnu::noinline]] void Discard(Packet* packet);

  SwitchContext& context_;
  LinkCounters& counters_;
  PortIndex port_;
  // The classes that have records.
  ClassSet waiting_ = 0;
  // Those for which a higher class has been sent since their latest record.
  ClassSet passed_ = 0;
  // Those that had at the last PublishByteCounts.
  ClassSet published_ = 0;
  // A record is unchecked if its Packet::route_version differs.
  uint16_t route_version_ = 0;
  uint32_t unchecked_count_ = 0;
  size_t byte_count_ = 0;
  // Data records, and acknowledgments with requests.
  uint32_t data_count_ = 0;
  uint32_t control_count_ = 0;
  size_t slot_count_ = 0;
  AckQueue acks_;
  // The latest ones since the classes were last empty.
  std::vector<Stall> stalls_;
  ClassScheduler scheduler_;
  PerClass<Class> classes_;
};

}  // namespace suvi

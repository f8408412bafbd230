#pragma once

#include <forward_list>

#include "core/transport/fair_queue.h"

namespace suvi {

using HostPortSet = std::bitset<kMaxHostsPerRack>;

// The packets that wait for one host: fair across their senders, and across each sender's flows.
//
// Each sender has a token bucket, and packets leave round-robin among senders that have credit.
// When none has, the senders get one quantum each in turn, so backlogged senders get equal bytes.
// A sender that has used less than its share keeps up to kBurstQuanta, so its short flow passes an
// incast at the link's rate (the promptness of Demers, Keshav and Shenker, SIGCOMM 1989).
//
// A flow has one sender, so FairQueue's order within flows and around fragments holds here too.
class SenderQueue {
  struct Sender;
  struct LongQueue;

 public:
  // Recycles the state of long queues in LIFO order, so that one which is drained at once leaves
  // its cache lines to the next.
  class SenderPool {
   private:
    friend class SenderQueue;

    template <typename T>
    class FreeList {
     public:
      template <typename... Arguments>
      T* Create(Arguments... arguments);
      void Destroy(T* object) { object->next = std::exchange(first_free_, object); }

     private:
      std::forward_list<T> objects_;
      T* first_free_ = nullptr;
    };

    FreeList<Sender> senders_;
    FreeList<LongQueue> long_queues_;
  };

  // `quantum` is in bytes, at least the largest packet. `pool` serves the state of the senders,
  // which an empty queue has returned.
  SenderQueue(size_t quantum, SenderPool* pool)
      : quantum_(static_cast<int>(quantum)), pool_(pool) {}

  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] size_t size() const { return size_; }

  void Push(Packet* packet) {
    if (long_queue_ == nullptr && size_ >= kShortQueueSize) long_queue_ = CreateLongQueue();
    ++size_;
    (long_queue_ == nullptr ? short_queue_ : long_queue_->unclassified).PushBack(packet);
  }

  // For a packet that Pop has returned. It leaves before all others, and takes no more credit.
  // HasPacketQueuedBy then goes by its queue_time, even if others are older.
  void PushFront(Packet* packet) {
    ++size_;
    short_queue_.InsertAfter(nullptr, packet);
  }

  // The queue must not be empty.
  Packet* Pop() {
    --size_;
    return short_queue_.empty() ? PopClassified() : short_queue_.PopFront();
  }

  // As in FairQueue. The packets that remain cost no time. Extraction takes no credit.
  [[nodiscard]] bool HasPacketQueuedBy(TimePoint time) const;
  PacketQueue ExtractPacketsQueuedBy(TimePoint time, size_t max_count,
                                     HostPortSet source_ports = ~HostPortSet());

  // For prefetching: the packet that Pop most likely returns next, or null.
  [[nodiscard]] const Packet* PredictNextPacket() const {
    if (!short_queue_.empty() || long_queue_ == nullptr) return short_queue_.front();
    const Sender* sender = long_queue_->eligible.front();
    if (sender == nullptr) sender = long_queue_->senders.front();
    return sender == nullptr || sender->flows.empty() ? nullptr : sender->flows.front();
  }

  template <typename Visitor>
  void ForEach(Visitor visit) const {
    short_queue_.ForEach(visit);
    if (long_queue_ == nullptr) return;
    long_queue_->senders.ForEach([&](const Sender& sender) { sender.flows.ForEach(visit); });
    long_queue_->unclassified.ForEach(visit);
  }

  static constexpr size_t kFlowBucketCount = 64;
  // A queue this short is FIFO, which costs less CPU time than fairness would save.
  static constexpr size_t kShortQueueSize = 8;
  // At the default host_mtu, this covers a flow of elephant_threshold bytes.
  static constexpr int kBurstQuanta = 24;

 private:
  struct Sender {
    Sender(HostIndex host_index, int initial_credit) : host(host_index), credit(initial_credit) {}

    HostIndex host;
    int credit;
    Sender* next = nullptr;
    Sender* next_eligible = nullptr;
    Sender* next_in_bucket = nullptr;
    FairQueue<kFlowBucketCount> flows;
  };

  static constexpr size_t kSenderBucketCount = 64;

  // The packets behind short_queue_. It exists while there are any.
  struct LongQueue {
    // Leaves `buckets` untouched.
    LongQueue() {}  // NOLINT(modernize-use-equals-default)

    // Returns the link that points to the host's sender, or the null link that ends its bucket.
    Sender*& FindLink(HostIndex host);

    // Newer than the senders' packets. They join those when one is needed.
    PacketQueue unclassified;
    // The senders that have packets and credit.
    IntrusiveQueue<Sender, &Sender::next_eligible> eligible;
    // The senders that have packets or less than full credit, in the order of their next refill.
    IntrusiveQueue<Sender, &Sender::next> senders;
    LongQueue* next = nullptr;
    // A hash table of `senders`. Only the buckets whose bit is set are initialized.
    std::bitset<kSenderBucketCount> is_bucket_used;
    std::array<Sender*, kSenderBucketCount> buckets;
  };

  LongQueue* CreateLongQueue();
  void ClassifyPackets();
  Packet* PopClassified();
  void RefillNextSender();
  void DestroyLongQueue();

  PacketQueue short_queue_;
  LongQueue* long_queue_ = nullptr;
  uint32_t size_ = 0;
  int quantum_;
  SenderPool* pool_;
};

// The host that owns the source address. All other addresses count as one more host, so
// that forged ones gain no share and the number of senders has a bound.
HostIndex FindSender(const AddressPlan& addresses, IpAddress source);
inline HostIndex FindSender(const AddressPlan& addresses, Bytes ip_packet) {
  return FindSender(addresses, GetSourceAddress(ip_packet.data()));
}

}  // namespace suvi

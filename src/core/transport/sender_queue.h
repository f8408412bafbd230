#pragma once

#include <forward_list>

#include "core/transport/fair_queue.h"

namespace suvi {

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

 public:
  // Recycles the senders' state in LIFO order, which touches fewer cache lines than a pmr pool.
  class SenderPool {
   public:
    Sender* Create(HostIndex host, int credit);
    void Destroy(Sender* sender) { sender->next = std::exchange(first_free_, sender); }

   private:
    std::forward_list<Sender> senders_;
    Sender* first_free_ = nullptr;
  };

  // `quantum` is in bytes, at least the largest packet. `pool` serves the state of the senders,
  // which an empty queue has returned.
  SenderQueue(size_t quantum, SenderPool* pool)
      : quantum_(static_cast<int>(quantum)), pool_(pool) {}

  [[nodiscard]] bool empty() const { return size() == 0; }
  [[nodiscard]] size_t size() const { return short_queue_.size() + classified_count_; }

  void Push(Packet* packet) {
    if (classified_count_ == 0 && short_queue_.size() < kShortQueueSize) {
      return short_queue_.PushBack(packet);
    }
    Classify(packet);
  }

  // The queue must not be empty.
  Packet* Pop() { return short_queue_.empty() ? PopClassified() : short_queue_.PopFront(); }

  // As in FairQueue. The packets that remain cost no time. Extraction takes no credit.
  [[nodiscard]] bool HasPacketQueuedBy(TimePoint time) const;
  PacketQueue ExtractPacketsQueuedBy(TimePoint time, size_t max_count);

  // For prefetching: the packet that a long queue most likely returns next, or null.
  [[nodiscard]] const Packet* PredictNextPacket() const {
    if (classified_count_ == 0) return nullptr;
    const Sender* sender = eligible_.empty() ? senders_.front() : eligible_.front();
    return sender->flows.empty() ? nullptr : sender->flows.front();
  }

  template <typename Visitor>
  void ForEach(Visitor visit) const {
    short_queue_.ForEach(visit);
    senders_.ForEach([&](const Sender& sender) { sender.flows.ForEach(visit); });
  }

  static constexpr size_t kFlowBucketCount = 64;
  // A queue this short is FIFO, which costs less CPU time than fairness would save.
  static constexpr size_t kShortQueueSize = 8;
  // At the default host_mtu, this covers a flow of elephant_threshold bytes.
  static constexpr int kBurstQuanta = 24;
  static constexpr size_t kLongQueueStateSize = 512;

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

  // Returns the link that points to the host's sender, or the null link that ends its bucket.
  Sender*& FindLink(HostIndex host);
  void Classify(Packet* packet);
  Packet* PopClassified();
  void RefillNextSender();
  void RemoveAllSenders();

  // Older than all classified packets.
  PacketQueue short_queue_;
  size_t classified_count_ = 0;
  // The senders that have packets and credit.
  IntrusiveQueue<Sender, &Sender::next_eligible> eligible_;
  // The senders that have packets or less than full credit, in the order of their next refill.
  IntrusiveQueue<Sender, &Sender::next> senders_;
  int quantum_;
  SenderPool* pool_;
  // A hash table of senders_. Only the buckets whose bit is set are initialized.
  std::bitset<kSenderBucketCount> is_bucket_used_;
  std::array<Sender*, kSenderBucketCount> buckets_;
};

// The host that owns the packet's source address. All other addresses count as one more host, so
// that forged ones gain no share and the number of senders has a bound.
HostIndex FindSender(const AddressPlan& addresses, Bytes ip_packet);

}  // namespace suvi

#include "core/transport/sender_queue.h"

#include "base/random.h"
#include "core/wire/ip_packet.h"

namespace suvi {

template <typename T>
template <typename... Arguments>
T* SenderQueue::SenderPool::FreeList<T>::Create(Arguments... arguments) {
  if (first_free_ == nullptr) return &objects_.emplace_front(arguments...);
  T* object = std::exchange(first_free_, first_free_->next);
  if (first_free_ != nullptr) PrefetchBytes(first_free_, 2 * kCacheLineSize);
  return std::construct_at(object, arguments...);
}

SenderQueue::Sender*& SenderQueue::LongQueue::FindLink(HostIndex host) {
  const size_t bucket = MixBits(host) % kSenderBucketCount;
  if (!is_bucket_used[bucket]) buckets[bucket] = nullptr;
  is_bucket_used[bucket] = true;
  Sender** link = &buckets[bucket];
  while (*link != nullptr && (*link)->host != host) link = &(*link)->next_in_bucket;
  return *link;
}

SenderQueue::LongQueue* SenderQueue::CreateLongQueue() { return pool_->long_queues_.Create(); }

void SenderQueue::ClassifyPackets() {
  LongQueue& queue = *long_queue_;
  queue.unclassified.Drain([&](Packet* packet) {
    Sender*& sender = queue.FindLink(packet->sender);
    if (sender == nullptr) {
      sender = pool_->senders_.Create(packet->sender, kBurstQuanta * quantum_);
      queue.senders.PushBack(sender);
    }
    if (sender->flows.empty() && sender->credit > 0) queue.eligible.PushBack(sender);
    sender->flows.Push(packet);
  });
}

Packet* SenderQueue::PopClassified() {
  ClassifyPackets();
  while (long_queue_->eligible.empty()) RefillNextSender();
  Sender* sender = long_queue_->eligible.PopFront();
  Packet* packet = sender->flows.Pop();
  sender->credit -= packet->ip_size;
  if (!sender->flows.empty() && sender->credit > 0) long_queue_->eligible.PushBack(sender);
  if (size_ == 0) DestroyLongQueue();
  return packet;
}

bool SenderQueue::HasPacketQueuedBy(TimePoint time) const {
  if (!short_queue_.empty()) return short_queue_.front()->queue_time <= time;
  if (long_queue_ == nullptr) return false;
  for (const Sender* sender = long_queue_->senders.front(); sender != nullptr;
       sender = sender->next) {
    if (sender->flows.HasPacketQueuedBy(time)) return true;
  }
  const Packet* packet = long_queue_->unclassified.front();
  return packet != nullptr && packet->queue_time <= time;
}

PacketQueue SenderQueue::ExtractPacketsQueuedBy(TimePoint time, size_t max_count,
                                                HostPortSet source_ports) {
  size_t match_count = 0;
  PacketQueue packets = short_queue_.ExtractIf([&](const Packet& packet) {
    return packet.queue_time <= time && source_ports[packet.source_port] &&
           match_count++ < max_count;
  });
  if (long_queue_ != nullptr && packets.size() < max_count) {
    ClassifyPackets();
    auto& senders = long_queue_->senders;
    for (size_t count = senders.size(); count > 0 && packets.size() < max_count; --count) {
      auto& flows = senders.front()->flows;
      if (!flows.empty() && source_ports[flows.front()->source_port])
        flows.ExtractPacketsQueuedBy(time, max_count, packets);
      senders.PushBack(senders.PopFront());
    }
    long_queue_->eligible.ExtractIf([](const Sender& sender) { return sender.flows.empty(); });
    if (size_ == packets.size() + short_queue_.size()) DestroyLongQueue();
  }
  size_ -= packets.size();
  return packets;
}

// No sender is eligible.
void SenderQueue::RefillNextSender() {
  LongQueue& queue = *long_queue_;
  Sender* sender = queue.senders.PopFront();
  sender->credit += quantum_;
  if (sender->credit >= kBurstQuanta * quantum_) {
    queue.FindLink(sender->host) = sender->next_in_bucket;
    return pool_->senders_.Destroy(sender);
  }
  if (!sender->flows.empty() && sender->credit > 0) queue.eligible.PushBack(sender);
  queue.senders.PushBack(sender);
}

void SenderQueue::DestroyLongQueue() {
  long_queue_->senders.Drain([&](Sender* sender) { pool_->senders_.Destroy(sender); });
  pool_->long_queues_.Destroy(std::exchange(long_queue_, nullptr));
}

HostIndex FindSender(const AddressPlan& addresses, IpAddress source) {
  // Unlike FindOwner, this order tests a rack's address only once.
  std::optional<HostLocation> host = addresses.FindHost(source);
  if (!host) host = addresses.FindOwner(source);
  return host ? addresses.GetHostIndex(*host) : addresses.host_count();
}

}  // namespace suvi

#include "core/transport/sender_queue.h"

#include "base/random.h"
#include "core/wire/ip_packet.h"

namespace suvi {

SenderQueue::Sender* SenderQueue::SenderPool::Create(HostIndex host, int credit) {
  if (first_free_ == nullptr) return &senders_.emplace_front(host, credit);
  Sender* sender = std::exchange(first_free_, first_free_->next);
  if (first_free_ != nullptr) PrefetchBytes(first_free_, 2 * kCacheLineSize);
  return std::construct_at(sender, host, credit);
}

SenderQueue::Sender*& SenderQueue::FindLink(HostIndex host) {
  const size_t bucket = MixBits(host) % kSenderBucketCount;
  if (!is_bucket_used_[bucket]) buckets_[bucket] = nullptr;
  is_bucket_used_[bucket] = true;
  Sender** link = &buckets_[bucket];
  while (*link != nullptr && (*link)->host != host) link = &(*link)->next_in_bucket;
  return *link;
}

void SenderQueue::Classify(Packet* packet) {
  Sender*& sender = FindLink(packet->sender);
  if (sender == nullptr) {
    sender = pool_->Create(packet->sender, kBurstQuanta * quantum_);
    senders_.PushBack(sender);
  }
  if (sender->flows.empty() && sender->credit > 0) eligible_.PushBack(sender);
  sender->flows.Push(packet);
  ++classified_count_;
}

Packet* SenderQueue::PopClassified() {
  while (eligible_.empty()) RefillNextSender();
  Sender* sender = eligible_.PopFront();
  Packet* packet = sender->flows.Pop();
  sender->credit -= packet->ip_size;
  if (!sender->flows.empty() && sender->credit > 0) eligible_.PushBack(sender);
  if (--classified_count_ == 0) RemoveAllSenders();
  return packet;
}

bool SenderQueue::HasPacketQueuedBy(TimePoint time) const {
  if (!short_queue_.empty()) return short_queue_.front()->queue_time <= time;
  for (const Sender* sender = senders_.front(); sender != nullptr; sender = sender->next) {
    if (sender->flows.HasPacketQueuedBy(time)) return true;
  }
  return false;
}

PacketQueue SenderQueue::ExtractPacketsQueuedBy(TimePoint time, size_t max_count) {
  PacketQueue packets;
  while (!short_queue_.empty()) {
    if (packets.size() == max_count || short_queue_.front()->queue_time > time) return packets;
    packets.PushBack(short_queue_.PopFront());
  }
  const size_t short_count = packets.size();
  for (size_t count = senders_.size(); count > 0 && packets.size() < max_count; --count) {
    senders_.front()->flows.ExtractPacketsQueuedBy(time, max_count, packets);
    senders_.PushBack(senders_.PopFront());
  }
  eligible_.ExtractIf([](const Sender& sender) { return sender.flows.empty(); });
  classified_count_ -= packets.size() - short_count;
  if (classified_count_ == 0) RemoveAllSenders();
  return packets;
}

// No sender is eligible.
void SenderQueue::RefillNextSender() {
  Sender* sender = senders_.PopFront();
  sender->credit += quantum_;
  if (sender->credit >= kBurstQuanta * quantum_) {
    FindLink(sender->host) = sender->next_in_bucket;
    return pool_->Destroy(sender);
  }
  if (!sender->flows.empty() && sender->credit > 0) eligible_.PushBack(sender);
  senders_.PushBack(sender);
}

void SenderQueue::RemoveAllSenders() {
  senders_.Drain([&](Sender* sender) { pool_->Destroy(sender); });
  is_bucket_used_.reset();
}

HostIndex FindSender(const AddressPlan& addresses, Bytes ip_packet) {
  const std::optional<HostLocation> host = addresses.FindOwner(GetSourceAddress(ip_packet.data()));
  return host ? addresses.GetHostIndex(*host) : addresses.host_count();
}

}  // namespace suvi

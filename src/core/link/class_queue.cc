#include "core/link/class_queue.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "core/wire/data_record.h"

namespace suvi {
namespace {

// No channel has this key.
constexpr uint64_t kLocalFlowKey = UINT64_MAX;
constexpr size_t kMinPurgedFlowCount = 16;

uint64_t GetFlowKey(RoutedRecord record) {
  return record.visited_count() == 1 ? kLocalFlowKey : GetChannelKey(record);
}

}  // namespace

// Virtual time counts the bytes that a backlogged flow of weight 1 has sent.
struct ClassQueue::FairOrder {
  // The virtual finish times of a flow's latest sparse record, and of all its records.
  struct Flow {
    double sparse_finish_time = 0;
    double finish_time = 0;
  };

  void Insert(Packet* packet, double local_weight) {
    const RoutedRecord record(packet->output());
    const uint64_t key = GetFlowKey(record);
    Flow& flow = flows[key];
    const double duration = packet->output_size / (key == kLocalFlowKey ? local_weight : 1);
    double start_time = 0;
    if (record.is_sparse()) {
      start_time = std::max(virtual_time, flow.sparse_finish_time);
      flow.sparse_finish_time = start_time + duration / kSparseWeight;
      flow.finish_time = std::max(flow.finish_time, flow.sparse_finish_time);
    } else {
      start_time = std::max(virtual_time, flow.finish_time);
      flow.finish_time = start_time + duration;
    }
    records.emplace(start_time, packet);
  }

  // By virtual start time, and for equal ones by arrival.
  absl::btree_multimap<double, Packet*> records;
  absl::flat_hash_map<uint64_t, Flow> flows;
  double virtual_time = 0;
};

ClassQueue::ClassQueue() = default;
ClassQueue::ClassQueue(ClassQueue&&) noexcept = default;
ClassQueue::~ClassQueue() = default;

void ClassQueue::OrderFairly(size_t local_weight) {
  if (ordered_count_ == size()) return;
  if (!order_) order_ = std::make_unique<FairOrder>();
  FairOrder& order = *order_;
  if (order.flows.size() > 2 * size() + kMinPurgedFlowCount) {
    absl::erase_if(order.flows,
                   [&](const auto& flow) { return flow.second.finish_time <= order.virtual_time; });
  }
  const auto weight = static_cast<double>(std::max<size_t>(local_weight, 1));
  for (PacketQueue* arrivals : {&sparse_, &others_}) {
    arrivals->Drain([&](Packet* packet) { order.Insert(packet, weight); });
  }
  UpdateOrderedCount();
}

const Packet& ClassQueue::GetFirstOrdered() const { return *order_->records.begin()->second; }

ClassQueue::Departure ClassQueue::PopFirstOrdered() {
  FairOrder& order = *order_;
  const auto [start_time, packet] = *order.records.begin();
  const RoutedRecord record(packet->output());
  const FairOrder::Flow& flow = order.flows[GetFlowKey(record)];
  const double length =
      std::max((record.is_sparse() ? flow.sparse_finish_time : flow.finish_time) - start_time, 0.0);
  const double longest_length = order.records.rbegin()->first - start_time;
  order.virtual_time = start_time;
  order.records.erase(order.records.begin());
  UpdateOrderedCount();
  return {packet, length >= longest_length ? 1 : length / longest_length};
}

void ClassQueue::Scan(Visitor visit, PacketQueue* removed) {
  Action action = Action::kKeep;
  if (ordered_count_ > 0) {
    auto& records = order_->records;
    for (auto entry = records.begin(); entry != records.end() && action != Action::kStop;) {
      action = visit(*entry->second);
      if (action == Action::kRemove) removed->PushBack(entry->second);
      entry = action == Action::kRemove ? records.erase(entry) : std::next(entry);
    }
    UpdateOrderedCount();
  }
  if (action != Action::kStop && ScanList(sparse_, visit, removed))
    ScanList(others_, visit, removed);
}

bool ClassQueue::ScanList(PacketQueue& list, Visitor visit, PacketQueue* removed) {
  Packet* previous = nullptr;
  while (Packet* packet = previous != nullptr ? previous->next : list.front()) {
    const Action action = visit(*packet);
    if (action == Action::kStop) return false;
    if (action == Action::kKeep) {
      previous = packet;
    } else {
      removed->PushBack(list.RemoveAfter(previous));
    }
  }
  return true;
}

void ClassQueue::UpdateOrderedCount() {
  ordered_count_ = order_->records.size();
  if (ordered_count_ > 0) return;
  order_->flows.clear();
  order_->virtual_time = 0;
}

}  // namespace suvi

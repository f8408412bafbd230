#pragma once

#include <deque>
#include <optional>

#include "base/traffic_class.h"

namespace suvi {

// Calls `visit` with each class of `classes`.
template <typename Visitor>
void VisitClasses(ClassSet classes, Visitor visit) {
  for (; classes != 0; classes &= classes - 1)
    visit(static_cast<TrafficClass>(std::countr_zero(classes)));
}

// A FIFO for each traffic class. A class that is never used allocates nothing.
template <typename T>
class ClassQueues {
 public:
  // The classes whose queues are not empty.
  [[nodiscard]] ClassSet waiting() const { return waiting_; }
  [[nodiscard]] bool HasWaiting(TrafficClass traffic_class) const {
    return (waiting_ & GetClassBit(traffic_class)) != 0;
  }

  void Push(TrafficClass traffic_class, const T& value) {
    std::optional<std::deque<T>>& queue = queues_[traffic_class];
    (queue ? *queue : queue.emplace()).push_back(value);
    waiting_ |= GetClassBit(traffic_class);
  }

  // Undoes a Pop.
  void PushFront(TrafficClass traffic_class, const T& value) {
    queues_[traffic_class].value().push_front(value);
    waiting_ |= GetClassBit(traffic_class);
  }

  // These two require HasWaiting.
  [[nodiscard]] const T& GetFront(TrafficClass traffic_class) const {
    return queues_[traffic_class].value().front();
  }
  T Pop(TrafficClass traffic_class) {
    std::deque<T>& queue = queues_[traffic_class].value();
    const T value = queue.front();
    queue.pop_front();
    if (queue.empty()) waiting_ &= ~GetClassBit(traffic_class);
    return value;
  }

 private:
  ClassSet waiting_ = 0;
  PerClass<std::optional<std::deque<T>>> queues_;
};

}  // namespace suvi

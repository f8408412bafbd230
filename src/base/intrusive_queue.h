#pragma once

#include <cstddef>

#include "base/work_count.h"

namespace suvi {

// A singly linked FIFO that stores its links in the member `kNext` of its items, which it does not
// own.
template <typename T, T* T::*kNext>
class IntrusiveQueue {
 public:
  [[nodiscard]] bool empty() const { return front_ == nullptr; }
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] T* front() const { return front_; }
  [[nodiscard]] T* back() const { return back_; }

  void PushBack(T* item) { InsertAfter(back_, item); }
  T* PopFront() { return RemoveAfter(nullptr); }

  // A null `previous` stands for the position before the front.
  void InsertAfter(T* previous, T* item) {
    T*& link = GetLink(previous);
    item->*kNext = link;
    link = item;
    if (previous == back_) back_ = item;
    ++size_;
  }

  T* RemoveAfter(T* previous) {
    T*& link = GetLink(previous);
    T* item = link;
    link = item->*kNext;
    if (item == back_) back_ = previous;
    --size_;
    return item;
  }

  // Moves the items for which `predicate` holds, in order, to the returned queue.
  template <typename Predicate>
  IntrusiveQueue ExtractIf(Predicate predicate) {
    thread_work_count.scanned_entries += size_;
    IntrusiveQueue extracted;
    T* previous = nullptr;
    while (T* item = GetLink(previous)) {
      if (predicate(*item)) {
        extracted.PushBack(RemoveAfter(previous));
      } else {
        previous = item;
      }
    }
    return extracted;
  }

  template <typename Visitor>
  void ForEach(Visitor visit) const {
    thread_work_count.scanned_entries += size_;
    for (T* item = front_; item != nullptr; item = item->*kNext) visit(*item);
  }

  // Removes every item and passes it to `consume`.
  template <typename Consumer>
  void Drain(Consumer consume) {
    while (!empty()) consume(PopFront());
  }

 private:
  T*& GetLink(T* previous) { return previous != nullptr ? previous->*kNext : front_; }

  T* front_ = nullptr;
  T* back_ = nullptr;
  size_t size_ = 0;
};

}  // namespace suvi

#pragma once

#include <vector>

#include "base/traffic_class.h"

namespace suvi {

// An array for each class, which takes memory only from the first use of that class.
template <typename T>
class ClassTable {
 public:
  explicit ClassTable(size_t size) : size_(size) { rows_[kDefaultClass].resize(size); }

  [[nodiscard]] size_t size() const { return size_; }

  // The reference stays valid.
  T& GetElement(TrafficClass traffic_class, size_t index) {
    std::vector<T>& row = rows_[traffic_class];
    if (row.empty()) [[unlikely]] {
      row.resize(size_);
    }
    return row[index];
  }

  // Visits the element with `index` of each class that is in use, by priority.
  template <typename Visitor>
  void ForEachClass(size_t index, Visitor visit) {
    for (std::vector<T>& row : rows_) {
      if (!row.empty()) visit(row[index]);
    }
  }
  template <typename Visitor>
  void ForEachElement(Visitor visit) const {
    for (const std::vector<T>& row : rows_) std::ranges::for_each(row, visit);
  }

 private:
  size_t size_;
  PerClass<std::vector<T>> rows_;
};

}  // namespace suvi

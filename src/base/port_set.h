#pragma once

#include <bit>
#include <cstdint>

#include "base/ids.h"

namespace suvi {

// A set of one switch's ports, iterated in ascending order.
class PortSet {
 public:
  constexpr PortSet() = default;
  explicit constexpr PortSet(uint64_t bits) : bits_(bits) {}

  [[nodiscard]] uint64_t bits() const { return bits_; }
  [[nodiscard]] bool empty() const { return bits_ == 0; }
  [[nodiscard]] size_t size() const { return std::popcount(bits_); }
  [[nodiscard]] bool has_several() const { return (bits_ & (bits_ - 1)) != 0; }
  [[nodiscard]] bool contains(PortIndex port) const { return ((bits_ >> port) & 1) != 0; }
  [[nodiscard]] PortIndex front() const { return std::countr_zero(bits_); }

  [[nodiscard]] PortIndex GetNth(size_t index) const {
    PortSet rest = *this;
    for (; index > 0; --index) ++rest;
    return rest.front();
  }

  void Insert(PortIndex port) { bits_ |= uint64_t{1} << port; }
  void Erase(PortIndex port) { bits_ &= ~(uint64_t{1} << port); }
  void Assign(PortIndex port, bool is_member) { is_member ? Insert(port) : Erase(port); }

  PortSet operator&(PortSet other) const { return PortSet(bits_ & other.bits_); }
  PortSet operator|(PortSet other) const { return PortSet(bits_ | other.bits_); }
  PortSet operator-(PortSet other) const { return PortSet(bits_ & ~other.bits_); }
  bool operator==(const PortSet&) const = default;

  // The set is its own iterator.
  [[nodiscard]] PortSet begin() const { return *this; }
  [[nodiscard]] static PortSet end() { return {}; }
  PortIndex operator*() const { return front(); }
  void operator++() { bits_ &= bits_ - 1; }

 private:
  static_assert(kMaxLinksPerSwitch <= 64);
  uint64_t bits_ = 0;
};

}  // namespace suvi

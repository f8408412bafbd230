#pragma once

#include <cmath>
#include <initializer_list>

#include "base/random.h"
#include "base/units.h"

namespace suvi {

// Seeded random choices that do not depend on the standard library's distributions.
class Choices {
 public:
  explicit Choices(uint64_t seed) : random_(seed) {}

  uint64_t DrawBits() { return random_(); }
  bool DrawChance(double probability) { return random_.DrawFraction() < probability; }
  uint32_t DrawBelow(size_t bound) { return random_.DrawBelow(bound); }
  // Both bounds are included.
  uint32_t DrawBetween(uint32_t minimum, uint32_t maximum) {
    return minimum + DrawBelow(maximum - minimum + 1);
  }
  double DrawLogUniform(double minimum, double maximum) {
    return minimum * std::pow(maximum / minimum, random_.DrawFraction());
  }
  Duration DrawLogUniform(Duration minimum, Duration maximum) {
    return FromSeconds(DrawLogUniform(ToSeconds(minimum), ToSeconds(maximum)));
  }
  Duration DrawUniform(Duration bound) { return Duration(random_() % bound.count()); }

  template <typename Value>
  Value Pick(std::initializer_list<Value> values) {
    return values.begin()[DrawBelow(values.size())];
  }

 private:
  Random random_;
};

}  // namespace suvi

#pragma once

#include <map>

#include "base/source_permits.h"
#include "base/units.h"

namespace suvi {

// The addresses for which a host port has recently received packets, although this ToR's topology
// file does not give them to it. The sender's file does, as between the `suvi apply` of two
// machines, so the host may reply from them.
class ReplyPermits {
 public:
  // Bounds the memory. Further addresses get no permit until others have expired.
  static constexpr size_t kMaxAddressCount = 1 << 16;

  explicit ReplyPermits(Duration lifetime) : lifetime_(lifetime) {}

  // Permits all addresses of `ranges`, which an earlier process has left, until they expire.
  void InheritRange(const ReplyRanges& ranges, TimePoint now) {
    inherited_ranges_ = ranges;
    inherited_expiry_time_ = now + lifetime_;
  }
  void AddAddress(IpAddress address, TimePoint now) {
    if (now >= purge_time_) {
      std::erase_if(expiry_times_, [now](const auto& entry) { return entry.second <= now; });
      purge_time_ = now + lifetime_;
    }
    if (expiry_times_.size() < kMaxAddressCount || expiry_times_.contains(address)) {
      expiry_times_[address] = now + lifetime_;
    }
  }
  [[nodiscard]] bool ContainsAddress(IpAddress address, TimePoint now) const {
    if (now < inherited_expiry_time_ && inherited_ranges_.ContainsAddress(address, now))
      return true;
    const auto entry = expiry_times_.find(address);
    return entry != expiry_times_.end() && now < entry->second;
  }

 private:
  Duration lifetime_;
  ReplyRanges inherited_ranges_;
  TimePoint inherited_expiry_time_ = TimePoint::min();
  TimePoint purge_time_ = TimePoint::min();
  std::map<IpAddress, TimePoint> expiry_times_;
};

}  // namespace suvi

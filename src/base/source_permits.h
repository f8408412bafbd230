#pragma once

#include "base/counter.h"
#include "base/ids.h"
#include "base/units.h"

namespace suvi {

// Source addresses that a ToR accepts from host ports that do not own them. While `suvi apply`
// moves a prefix, some ToRs deliver to its old owner and some to its new one, so it leases a permit
// to both.
struct SourcePermits {
  struct Entry {
    auto operator<=>(const Entry&) const = default;

    Ipv4Address address = 0;
    uint16_t prefix_length = 0;
    uint16_t port = 0;
  };

  [[nodiscard]] bool Contains(HostPortIndex port, Ipv4Address source, TimePoint now) const {
    return now < lease_end.Get() && HasEntry(port, source);
  }
  // For a frame of a connection that has ended. Returns false unless it may have `source`.
  bool ConsumeStoredFramePermit(HostPortIndex port, Ipv4Address source) {
    if (stored_frame_count.Get() == 0 || !HasEntry(port, source)) return false;
    stored_frame_count.Set(stored_frame_count.Get() - 1);
    return true;
  }
  [[nodiscard]] bool HasEntry(HostPortIndex port, Ipv4Address source) const {
    return std::ranges::any_of(
        std::span(entries).first(entry_count.Get()), [&](const auto& shared_entry) {
          const Entry entry = shared_entry.Get();
          return entry.port == port &&
                 uint64_t{entry.address ^ source} >> (32 - entry.prefix_length) == 0;
        });
  }

  SharedValue<TimePoint> lease_end;
  // The frames that the ToR stored while it was dead and its prefixes changed, less those that it
  // has accepted since. The entries cover that many after lease_end too.
  Counter stored_frame_count;
  Counter entry_count;
  std::array<SharedValue<Entry>, 2 * kMaxHostsPerRack> entries;
};

// Covers all addresses in one host port's ReplyPermits, which end with their process, so that the
// next process of the ToR can accept the outstanding replies.
struct ReplyRanges {
  struct Range {
    SharedValue<Ipv4Address> first;
    SharedValue<Ipv4Address> last;
    SharedValue<TimePoint> expiry_time;
  };

  // The ranges take turns of one `lifetime`, so each has expired before its next turn.
  void AddAddress(Ipv4Address address, TimePoint now, Duration lifetime) {
    Range& range = ranges[static_cast<size_t>(now.time_since_epoch() / lifetime) % ranges.size()];
    const bool is_empty = now >= range.expiry_time.Get();
    range.first.Set(is_empty ? address : std::min(range.first.Get(), address));
    range.last.Set(is_empty ? address : std::max(range.last.Get(), address));
    range.expiry_time.Set(now + lifetime);
  }
  [[nodiscard]] bool ContainsAddress(Ipv4Address address, TimePoint now) const {
    return std::ranges::any_of(ranges, [&](const Range& range) {
      return now < range.expiry_time.Get() && address >= range.first.Get() &&
             address <= range.last.Get();
    });
  }

  std::array<Range, 2> ranges;
};

}  // namespace suvi

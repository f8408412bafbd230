#pragma once

#include "base/counter.h"
#include "base/ids.h"
#include "base/units.h"

namespace suvi {

// Source addresses that a ToR accepts from host ports beyond those of its configuration.
//
// While `suvi apply` moves a prefix, some ToRs deliver to its old owner and some to its new one, so
// it permits both. Once the routes have moved, the ToR notes where each port's input ends, and the
// permit covers only the frames before that. So no command waits for a host's input.
struct SourcePermits {
  struct Entry {
    auto operator<=>(const Entry&) const = default;

    Ipv4Address address = 0;
    uint16_t prefix_length = 0;
    uint16_t port = 0;
  };
  struct InputEnd {
    // The value of step_count for which `offset` holds.
    Counter step_count;
    Counter offset;
  };

  // Fills an element of `entries` that is not in use.
  static constexpr Entry kNoEntry{0, 0, UINT16_MAX};

  [[nodiscard]] bool is_moving() const { return step_count.Get() % 2 != 0; }
  [[nodiscard]] bool HasInputEnd(HostPortIndex port) const {
    return input_ends[port].step_count.Get() == step_count.Get();
  }
  // `offset` is HostPortCounters::GetReadSize before the frame.
  [[nodiscard]] bool IsRevoked(HostPortIndex port, uint64_t offset) const {
    return HasInputEnd(port) && offset >= input_ends[port].offset.Get();
  }
  [[nodiscard]] bool HasPort(HostPortIndex port) const {
    return std::ranges::any_of(std::span(entries).first(entry_count.Get()),
                               [&](const auto& entry) { return entry.Get().port == port; });
  }
  [[nodiscard]] bool HasEntry(HostPortIndex port, Ipv4Address source) const {
    return std::ranges::any_of(
        std::span(entries).first(entry_count.Get()), [&](const auto& shared_entry) {
          const Entry entry = shared_entry.Get();
          return entry.port == port &&
                 uint64_t{entry.address ^ source} >> (32 - entry.prefix_length) == 0;
        });
  }

  // Tools write these three. A move increments the first when it begins, and when it ends.
  Counter step_count;
  Counter entry_count;
  std::array<SharedValue<Entry>, 2 * kMaxHostsPerRack> entries;
  // The switch writes these.
  std::array<InputEnd, kMaxHostsPerRack> input_ends;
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

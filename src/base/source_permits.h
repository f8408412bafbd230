#pragma once

#include "base/counter.h"
#include "base/ip_address.h"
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

    IpAddress address;
    uint16_t prefix_length = 0;
    uint16_t port = 0;
  };
  // An Entry is too large for one atomic access. A read that overlaps a write returns kNoEntry.
  class SharedEntry {
   public:
    [[nodiscard]] Entry Get() const {
      const Tag tag = tag_.Get();
      const IpAddress address = IpAddress::FromHalves(high_.Get(), low_.Get());
      return tag.write_count == tag_.Get().write_count ? Entry{address, tag.prefix_length, tag.port}
                                                       : kNoEntry;
    }
    void Set(const Entry& entry) {
      const uint32_t write_count = tag_.Get().write_count;
      tag_.Set({write_count + 1, kNoEntry.prefix_length, kNoEntry.port});
      high_.Set(entry.address.high);
      low_.Set(entry.address.low);
      tag_.Set({write_count + 2, entry.prefix_length, entry.port});
    }

   private:
    struct Tag {
      uint32_t write_count;
      uint16_t prefix_length;
      uint16_t port;
    };

    SharedValue<Tag> tag_;
    Counter high_;
    Counter low_;
  };
  struct InputEnd {
    // The value of step_count for which `offset` holds.
    Counter step_count;
    Counter offset;
  };

  // Fills an element of `entries` that is not in use.
  static constexpr Entry kNoEntry{IpAddress(), 0, UINT16_MAX};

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
  [[nodiscard]] bool HasEntry(HostPortIndex port, IpAddress source) const {
    return std::ranges::any_of(std::span(entries).first(entry_count.Get()), [&](const auto&
                                                                                    shared_entry) {
      const Entry entry = shared_entry.Get();
      return entry.port == port && IpPrefix{entry.address, entry.prefix_length}.Contains(source);
    });
  }

  // Tools write these three. A move increments the first when it begins, and when it ends.
  Counter step_count;
  Counter entry_count;
  std::array<SharedEntry, 2 * kMaxHostsPerRack> entries;
  // The switch writes these.
  std::array<InputEnd, kMaxHostsPerRack> input_ends;
};

// Covers all addresses in one host port's ReplyPermits, which end with their process, so that the
// next process of the ToR can accept the outstanding replies.
struct ReplyRanges {
  struct Range {
    IpAddress first;
    IpAddress last;
    SharedValue<TimePoint> expiry_time;
  };

  // The ranges take turns of one `lifetime`, so each has expired before its next turn.
  void AddAddress(IpAddress address, TimePoint now, Duration lifetime) {
    auto& ranges = family_ranges[address.is_ipv4() ? 0 : 1];
    Range& range = ranges[static_cast<size_t>(now.time_since_epoch() / lifetime) % ranges.size()];
    const bool is_empty = now >= range.expiry_time.Get();
    range.first = is_empty ? address : std::min(range.first, address);
    range.last = is_empty ? address : std::max(range.last, address);
    range.expiry_time.Set(now + lifetime);
  }
  [[nodiscard]] bool ContainsAddress(IpAddress address, TimePoint now) const {
    return std::ranges::any_of(family_ranges[address.is_ipv4() ? 0 : 1], [&](const Range& range) {
      return now < range.expiry_time.Get() && address >= range.first && address <= range.last;
    });
  }

  std::array<std::array<Range, 2>, 2> family_ranges;
};

}  // namespace suvi

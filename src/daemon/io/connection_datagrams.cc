#include "daemon/io/connection_datagrams.h"

#include <netinet/ip.h>

#include <algorithm>

#include "core/wire/fragment.h"
#include "daemon/io/frame_cursor.h"
#include "daemon/io/open_datagrams.h"

namespace suvi {
namespace {

// Linux's ipfrag_max_dist.
constexpr size_t kReassemblyDistance = 64;
constexpr size_t kMaxDatagramCount = kTrafficClassCount * kReassemblyDistance;
// At most a tenth of the time is spent in waits that time out.
constexpr Duration kTimeoutRefillInterval = 10 * kFragmentTimeout;

size_t GetOffset(IpPacket fragment) {
  return size_t{8} *
         (LoadInteger<uint16_t>(&fragment.bytes()[offsetof(iphdr, frag_off)]) & IP_OFFMASK);
}

// Whether the frames of `stream` are only some fragments of one datagram.
bool EndsWithinDatagram(Bytes stream, uint64_t hash) {
  size_t size = 0;
  size_t total_size = SIZE_MAX;
  FrameCursor cursor{stream};
  for (cursor.FindFrame(); cursor.HasFrame(); cursor.FindFrame()) {
    const std::optional<IpPacket> packet = ParseIpFrame(cursor.TakeFrame());
    if (!packet || !packet->is_fragment() || FragmentInfo(*packet).datagram_hash != hash)
      return false;
    size += packet->payload().size();
    if (!packet->has_more_fragments()) total_size = GetOffset(*packet) + packet->payload().size();
  }
  return size < total_size;
}

}  // namespace

bool ConnectionDatagrams::HasBudget(TrafficClass connection, TimePoint now) const {
  return refill_times_[connection] <= now + kTimeoutRefillInterval;
}

bool ConnectionDatagrams::MustDefer(TrafficClass connection, IpPacket fragment, TimePoint now,
                                    const std::function<std::vector<uint8_t>()>& peek_input) {
  std::optional<TimePoint>& deferral_time = deferral_times_[connection];
  const uint64_t hash = FragmentInfo(fragment).datagram_hash;
  if (HasBudget(connection, now) || now - deferral_time.value_or(now) >= kFragmentTimeout ||
      FindDatagram(connection, hash) != datagrams_.end() ||
      !EndsWithinDatagram(peek_input(), hash)) {
    return false;
  }
  deferral_time = deferral_time.value_or(now);
  return true;
}

// A connection waits only for a datagram that has been overtaken more than all of its own.
TrafficClass ConnectionDatagrams::FindAwaitedConnection(TrafficClass connection, IpPacket fragment,
                                                        size_t destination) const {
  std::optional<size_t> own_count;
  for (const Datagram& datagram : datagrams_) {
    if (datagram.connection == connection && datagram.state == State::kAwaited)
      own_count = std::max(own_count.value_or(0), datagram.overtaking_count);
  }
  const uint64_t hash = FragmentInfo(fragment).datagram_hash;
  const auto awaited = std::ranges::find_if(datagrams_, [&](const Datagram& datagram) {
    // Two sockets can use one identification, and the receiver would mix their datagrams.
    return datagram.state == State::kAwaited && datagram.destination == destination &&
           (!own_count || datagram.overtaking_count > *own_count) &&
           (datagram.overtaking_count >= kMaxOvertakingCount || datagram.hash == hash);
  });
  return awaited != datagrams_.end() ? awaited->connection : connection;
}

std::vector<ConnectionDatagrams::Datagram>::iterator ConnectionDatagrams::FindDatagram(
    TrafficClass connection, uint64_t hash) {
  return std::ranges::find_if(datagrams_, [&](const Datagram& datagram) {
    return datagram.hash == hash && datagram.connection == connection;
  });
}

void ConnectionDatagrams::AddDatagram(const Datagram& datagram) {
  if (datagrams_.size() == kMaxDatagramCount) {
    const auto unawaited = std::ranges::find_if(
        datagrams_, [](const Datagram& other) { return other.state != State::kAwaited; });
    datagrams_.erase(unawaited != datagrams_.end() ? unawaited : datagrams_.begin());
  }
  datagrams_.push_back(datagram);
}

void ConnectionDatagrams::RecordFrame(TrafficClass connection, std::optional<IpPacket> fragment,
                                      size_t destination, TimePoint now) {
  for (Datagram& datagram : datagrams_) {
    const bool is_own = datagram.connection == connection;
    datagram.frame_count += is_own ? 1 : 0;
    if (fragment && datagram.destination == destination)
      ++(is_own ? datagram.own_fragment_count : datagram.overtaking_count);
  }
  deferral_times_[connection].reset();
  if (!fragment) return;
  const FragmentInfo info(*fragment);
  const auto datagram = FindDatagram(connection, info.datagram_hash);
  Datagram next{info.datagram_hash, destination, connection};
  if (datagram != datagrams_.end()) {
    // A first fragment after a timeout is of another datagram with the same identification.
    if (datagram->state != State::kTimedOut || !info.is_first) {
      next.taken_size = datagram->taken_size;
      next.total_size = datagram->total_size;
    }
    datagrams_.erase(datagram);
  }
  std::erase_if(datagrams_, [](const Datagram& other) {
    return other.own_fragment_count >= kReassemblyDistance;
  });
  next.time = now;
  next.taken_size += fragment->payload().size();
  if (info.is_last) next.total_size = GetOffset(*fragment) + fragment->payload().size();
  if (next.taken_size < next.total_size) AddDatagram(next);
}

bool ConnectionDatagrams::IsContinuation(TrafficClass connection, IpPacket fragment) {
  const auto datagram = FindDatagram(connection, FragmentInfo(fragment).datagram_hash);
  return datagram != datagrams_.end() && !fragment.payload().empty() &&
         datagram->taken_size < UINT16_MAX;
}

void ConnectionDatagrams::Reopen(TrafficClass connection, IpPacket fragment, size_t destination,
                                 TimePoint now) {
  const uint64_t hash = FragmentInfo(fragment).datagram_hash;
  if (FindDatagram(connection, hash) != datagrams_.end()) return;
  AddDatagram({.hash = hash,
               .destination = destination,
               .connection = connection,
               .taken_size = GetOffset(fragment),
               .time = now,
               .overtaking_count = kMaxOvertakingCount});
}

bool ConnectionDatagrams::Expire(TrafficClass connection, bool has_unread_frame, TimePoint now) {
  TimePoint& refill_time = refill_times_[connection];
  const bool has_budget = HasBudget(connection, now);
  // Deferred frames continue no listed datagram.
  has_unread_frame &= !deferral_times_[connection];
  bool has_ended_wait = false;
  for (Datagram& datagram : datagrams_) {
    if (datagram.connection != connection || datagram.state == State::kTimedOut) continue;
    const State old_state = datagram.state;
    if (now - datagram.time >= kFragmentTimeout &&
        (!has_unread_frame || datagram.frame_count >= kReassemblyDistance)) {
      datagram.state = State::kTimedOut;
      const TimePoint start_time = datagram.time;
      refill_time = std::max(
          refill_time, std::clamp(refill_time, start_time, start_time + kTimeoutRefillInterval) +
                           kTimeoutRefillInterval);
    } else if (!has_budget && (!has_unread_frame || datagram.frame_count > 0)) {
      datagram.state = State::kNotAwaited;
    }
    has_ended_wait |= old_state == State::kAwaited && datagram.state != State::kAwaited;
  }
  return has_ended_wait;
}

}  // namespace suvi

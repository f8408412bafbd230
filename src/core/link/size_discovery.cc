#include "core/link/size_discovery.h"

#include <algorithm>
#include <utility>

namespace suvi {
namespace {

// A query itself has about this size, and so does the probe of an idle link.
constexpr size_t kMaxUncheckedSize = 64;

}  // namespace

void SizeDiscovery::HandleSessionStart() {
  largest_sent_size_ = 0;
  is_awaiting_reply_ = false;
  is_blocked_ = false;
  loss_count_ = 0;
}

void SizeDiscovery::SuspectSize(size_t size) {
  size = std::min(size, size_);
  if (!is_probing() && size > std::max(checked_size_, kMinSize)) probe_size_ = size;
}

std::optional<SizeDiscovery::Query> SizeDiscovery::PollQuery() {
  if (!is_probing() && size_ < max_size_ && --periods_until_raise_ <= 0) {
    search_end_ = max_size_ + 1;
    probe_size_ = size_ + 1;
  }
  period_count_ = std::min(period_count_ + 1, kCheckPeriods);
  const bool has_waited = period_count_ == kCheckPeriods;
  const bool is_check_due =
      largest_sent_size_ > kMaxUncheckedSize && (has_waited || largest_sent_size_ > checked_size_);
  if ((is_awaiting_reply_ && !has_waited) || (!is_probing() && !is_check_due)) return std::nullopt;
  // A full queue that counts bytes drops large datagrams first, but also drops or delays queries.
  if (std::exchange(is_awaiting_reply_, true) && probe_size_ == kMinSize) loss_count_ = 0;
  period_count_ = 0;
  const size_t sent_size = std::exchange(largest_sent_size_, 0);
  // The loss of a larger datagram says nothing about probe_size_.
  return is_probing() ? Query{probe_size_, sent_size != probe_size_} : Query{sent_size, false};
}

void SizeDiscovery::HandleReply(size_t queried_size, size_t received_size) {
  is_awaiting_reply_ = false;
  const bool has_passed = received_size >= queried_size;
  if (has_passed) checked_size_ = std::max(checked_size_, queried_size);
  if (!is_probing()) {
    if (!has_passed && queried_size <= size_) probe_size_ = std::max(queried_size, kMinSize);
    return;
  }
  // The reply to an earlier query.
  if (queried_size != probe_size_) return;
  if (has_passed) {
    size_ = std::max(size_, probe_size_);
    SelectNextProbe();
  } else if (++loss_count_ == (probe_size_ == kMinSize ? kMaxLossCountAtMinSize : kMaxLossCount)) {
    HandleFailedProbe();
  }
}

void SizeDiscovery::HandleFailedProbe() {
  search_end_ = probe_size_;
  if (probe_size_ > size_) {
    if (size_ == kMinSize) return SelectNextProbe();
    // The limit may have fallen below size_ too, which no check shows during a search.
    probe_size_ = size_;
    loss_count_ = 0;
    return;
  }
  // A size in use has stopped passing (RFC 8899, section 4.3).
  is_blocked_ = probe_size_ == kMinSize;
  size_ = kMinSize;
  checked_size_ = 0;
  raise_periods_ = kCheckPeriods;
  SelectNextProbe();
  if (!is_blocked_) probe_size_ = kMinSize;
}

void SizeDiscovery::SelectNextProbe() {
  loss_count_ = 0;
  if (search_end_ > size_ + 1) {
    // Doubling first keeps the probes small if the bound is far too large.
    const size_t target = search_end_ > max_size_ ? max_size_ : (size_ + search_end_) / 2;
    probe_size_ = std::min(2 * size_, target);
    return;
  }
  probe_size_ = 0;
  if (std::exchange(search_end_, 0) == 0) return;
  periods_until_raise_ = raise_periods_;
  raise_periods_ = std::min(2 * raise_periods_, kMaxRaisePeriods);
}

}  // namespace suvi

#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>

namespace suvi {

// Finds the largest datagram that passes in one direction of a link, after RFC 8899 (DPLPMTUD).
//
// A *query* is a small datagram that follows larger ones. Its reply gives the largest size that
// arrived since the previous query. A size fails only when queries pass and it does not, so a late
// or unreachable neighbor proves nothing, and there is no probe timer.
//
// Unlike the RFC, a link starts at the configured size and checks it with its own traffic. Padded
// probes are sent only after a loss, because one takes many periods' probe budget.
class SizeDiscovery {
 public:
  // The UDP payload of a 576-byte IP packet. A link that cannot carry it is blocked.
  static constexpr size_t kMinSize = 548;
  // Between checks of a size that has passed before, and before a query without reply is repeated.
  static constexpr int kCheckPeriods = 9;
  // Consecutive losses that fail a size. The RFC's 3 would fail 2% of the sizes at 25% loss.
  // Failing kMinSize takes the link down, so that needs more, and a timely reply to each query.
  static constexpr int kMaxLossCount = 6;
  static constexpr int kMaxLossCountAtMinSize = 24;
  // After a search, the next larger size is tried at intervals that double up to this.
  static constexpr int kMaxRaisePeriods = 1024;

  struct Query {
    size_t size;
    // No traffic had this size, so a padded probe must precede the query.
    bool needs_probe;
  };

  explicit SizeDiscovery(size_t max_size) : max_size_(max_size), size_(max_size) {}

  // The largest datagram to send. A size that was lost and has never passed is not used while it is
  // probed, which on a slow switch takes longer than a retransmission.
  [[nodiscard]] size_t size() const {
    const bool is_suspect = checked_size_ < probe_size_ && probe_size_ <= size_;
    return is_suspect ? std::max(checked_size_, kMinSize) : size_;
  }
  [[nodiscard]] bool is_probing() const { return probe_size_ != 0; }
  [[nodiscard]] bool is_blocked() const { return is_blocked_; }

  // The path outlives a session, so the size stays. The hellos of a blocked link must be padded to
  // kMinSize: a new session then proves that size.
  void HandleSessionStart();
  void RecordSentSize(size_t size) {
    if (size > largest_sent_size_) largest_sent_size_ = size;
  }
  // A datagram of `size` may have been lost on another link. Unless that size has passed here, it
  // is probed before traffic uses it.
  void SuspectSize(size_t size);
  // Call once a probe period, within a session.
  std::optional<Query> PollQuery();
  void HandleReply(size_t queried_size, size_t received_size);

 private:
  void HandleFailedProbe();
  void SelectNextProbe();

  size_t max_size_;
  size_t size_;
  // Since the last query.
  size_t largest_sent_size_ = 0;
  int period_count_ = 0;
  bool is_awaiting_reply_ = false;
  bool is_blocked_ = false;
  // The largest that a check or a probe has confirmed.
  size_t checked_size_ = 0;
  // The size under test, or zero, and its consecutive losses.
  size_t probe_size_ = 0;
  int loss_count_ = 0;
  // During a search, which covers (size_, search_end_). Otherwise zero.
  size_t search_end_ = 0;
  int raise_periods_ = kCheckPeriods;
  int periods_until_raise_ = 0;
};

}  // namespace suvi

#include "daemon/io/tap_loss_account.h"

#include <algorithm>
#include <utility>

namespace suvi {
namespace {

// A total decreases if the host replaces its qdisc, which starts from zero.
uint64_t AdvanceTotal(uint64_t& stored_total, uint64_t total) {
  return total - std::min(std::exchange(stored_total, total), total);
}

// The stored id of an account whose earlier_read_count is less the baseline's dequeued_count.
uint64_t GetQdiscAccountId(uint64_t device_id) { return ~device_id; }

}  // namespace

TapLossAccount::TapLossAccount(const PortStorage& storage, uint64_t device_id, bool is_inherited,
                               const TransmitStatistics& baseline)
    : storage_(storage), state_(storage.port_commits().tap_loss.Get()) {
  if (HasStoredAccount(storage, device_id)) {
    state_.has_lost_frames |= !is_inherited;
  } else {
    state_ = {.device_id = baseline.dequeued_count ? GetQdiscAccountId(device_id) : device_id,
              .drop_total = baseline.drop_count,
              .misaddressed_total = baseline.misaddressed_count,
              .earlier_read_count = GetReadFrameCount() - baseline.dequeued_count.value_or(0)};
  }
  uses_dequeued_count_ = state_.device_id != device_id;
  storage_.port_commits().tap_loss.Set(state_);
}

bool TapLossAccount::HasStoredAccount(const PortStorage& storage, uint64_t device_id) {
  const uint64_t stored_id = storage.port_commits().tap_loss.Get().device_id;
  return stored_id == device_id || stored_id == GetQdiscAccountId(device_id);
}

uint64_t TapLossAccount::GetReadFrameCount() const {
  if (final_read_count_) return *final_read_count_;
  return storage_.rx_frames() +
         storage_.counters.host_ports[storage_.port].port_refused_frames.Get() +
         storage_.port_commits().tap.Get().frame_count;
}

uint64_t TapLossAccount::CountMissingFrames(const TransmitStatistics& statistics) const {
  const uint64_t sent_count =
      (uses_dequeued_count_ ? statistics.dequeued_count : statistics.sent_count).value_or(0);
  return sent_count - std::min(sent_count, GetReadFrameCount() - state_.earlier_read_count);
}

bool TapLossAccount::Update(const TransmitStatistics& statistics, bool is_device_empty) {
  const bool is_idle = statistics.queued_count == 0 && is_device_empty;
  const bool has_uncounted_frames = is_idle && CountMissingFrames(statistics) > state_.lost_count;
  // A frame whose sender is preempted between two queues would count as lost, so a port settles
  // only if it has a known loss, or frames are missing in two updates in a row.
  state_.has_lost_frames |=
      statistics.drop_count > 0 || (has_uncounted_frames && is_loss_suspected_);
  is_loss_suspected_ = has_uncounted_frames && !state_.has_lost_frames;
  CountLosses(statistics, 0, state_.has_lost_frames && is_idle);
  // The host can discard its qdisc's backlog, which causes no input.
  return is_loss_suspected_ || statistics.queued_count > 0;
}

void TapLossAccount::FinishRemovedDevice(const PortStorage& storage, uint64_t sent_count) {
  PortCommits& commits = storage.port_commits();
  sent_count += commits.removed_tap_sent_count.Get();
  if (sent_count == 0) return;
  // The port will recover or count the frames of a read that the kill has interrupted.
  const uint32_t queued_count = storage.RecoverTapCommit().frame_count;
  sent_count -= std::min<uint64_t>(sent_count, queued_count - commits.tap.Get().frame_count);
  TapLossAccount(storage, commits.tap_loss.Get().device_id, /*is_inherited=*/false, {})
      .Finish({.sent_count = sent_count}, /*frame_count=*/0);
  commits.removed_tap_sent_count.Set(0);
}

void TapLossAccount::Finish(const TransmitStatistics& statistics, uint64_t frame_count) {
  CountLosses(statistics, frame_count, /*should_settle=*/true);
}

void TapLossAccount::CountLosses(const TransmitStatistics& statistics, uint64_t frame_count,
                                 bool should_settle) {
  const uint64_t previous_lost_count = state_.lost_count;
  state_.lost_count += frame_count + AdvanceTotal(state_.drop_total, statistics.drop_count);
  if (should_settle)
    state_.lost_count = std::max(state_.lost_count, CountMissingFrames(statistics));
  SwitchCounters& counters = storage_.counters;
  state_.refusals = {.value = counters.refused[RefusalReason::kTapKernelDrop].Get() +
                              state_.lost_count - previous_lost_count,
                     .port = storage_.port,
                     .reason = RefusalReason::kTapKernelDrop};
  const uint64_t misaddressed_count =
      AdvanceTotal(state_.misaddressed_total, statistics.misaddressed_count);
  // A port that replaces this one is constructed before this one closes.
  DoubleBuffer<TapLossCommit>& commit = storage_.port_commits().tap_loss;
  if (commit.Get().device_id == state_.device_id) commit.Set(state_);
  state_.refusals.Apply(counters);
  counters.unread.Add(misaddressed_count);
}

}  // namespace suvi

#include "daemon/io/tap_loss_account.h"

#include <algorithm>
#include <utility>

namespace suvi {
namespace {

uint64_t GetExcess(uint64_t value, uint64_t base) { return value - std::min(value, base); }

// A total decreases if the host replaces its qdisc, which starts from zero.
uint64_t AdvanceTotal(uint64_t& stored_total, uint64_t total) {
  return GetExcess(total, std::exchange(stored_total, total));
}

uint64_t CountReadFrames(const PortStorage& storage, const TapInputCommit& input) {
  return storage.rx_frames() + storage.counters.host_ports[storage.port].port_refused_frames.Get() +
         input.frame_count;
}

RefusalUpdate BuildRefusals(const PortStorage& storage, uint64_t frame_count) {
  return {.value = storage.counters.refused[RefusalReason::kTapKernelDrop].Get() + frame_count,
          .port = storage.port,
          .reason = RefusalReason::kTapKernelDrop};
}

}  // namespace

TapLossAccount::TapLossAccount(const PortStorage& storage, uint64_t device_id, bool is_multi_queue,
                               const TransmitStatistics& baseline)
    : storage_(storage),
      state_(storage.port_commits().tap_loss.Get()),
      is_multi_queue_(is_multi_queue) {
  if (!HasStoredAccount(storage, device_id)) {
    state_ = {.device_id = device_id,
              .device_drop_total = baseline.device_drop_count,
              .qdisc_drop_total = baseline.qdisc_drop_count,
              .misaddressed_total = baseline.misaddressed_count,
              .earlier_read_count = GetReadFrameCount() - baseline.dequeued_count.value_or(0),
              .uses_qdisc_count = baseline.dequeued_count.has_value()};
    storage_.port_commits().tap_loss.Set(state_);
  }
  committed_lost_count_ = state_.lost_count;
}

uint64_t TapLossAccount::GetReadFrameCount() const {
  return final_read_count_ ? *final_read_count_
                           : CountReadFrames(storage_, storage_.port_commits().tap.Get());
}

uint64_t TapLossAccount::CountMissingFrames(const TransmitStatistics& statistics) const {
  uint64_t sent_count = 0;
  if (state_.uses_qdisc_count) {
    sent_count = statistics.dequeued_count.value_or(0);
  } else if (statistics.sent_counts) {
    sent_count = statistics.sent_counts->GetEnteredCount() + state_.unqueued_count;
  }
  return GetExcess(sent_count, GetReadFrameCount() - state_.earlier_read_count);
}

void TapLossAccount::AddStatistics(const TransmitStatistics& statistics,
                                   bool are_unqueued_frames_lost) {
  const uint64_t qdisc_drop_count =
      AdvanceTotal(state_.qdisc_drop_total, statistics.qdisc_drop_count);
  state_.lost_count +=
      qdisc_drop_count + AdvanceTotal(state_.device_drop_total, statistics.device_drop_count);
  state_.has_lost_frames |= state_.lost_count > 0;
  misaddressed_count_ += AdvanceTotal(state_.misaddressed_total, statistics.misaddressed_count);
  if (!statistics.sent_counts) return;
  // The qdisc of a single-queue device comes before the count, and the host may have emptied it.
  const uint64_t waiting_count = is_multi_queue_ ? 0 : statistics.queued_count;
  if (!is_multi_queue_) state_.unqueued_count += qdisc_drop_count;
  const bool had_backlog = std::exchange(had_uncounted_backlog_, waiting_count > 0);
  if (waiting_count > 0) return;
  // That qdisc can have drained into the ring between the counts and the reading of its length.
  const uint64_t entered_count = std::max(statistics.sent_counts->GetEnteredCount(),
                                          had_backlog ? statistics.final_entered_count : 0);
  const uint64_t rest_count =
      GetExcess(statistics.sent_counts->offered_count, entered_count + state_.unqueued_count);
  if (are_unqueued_frames_lost || had_backlog) {
    state_.unqueued_count += GetExcess(rest_count, state_.diverted_count);
  } else {
    state_.diverted_count = rest_count;
  }
}

void TapLossAccount::Settle(const TransmitStatistics& statistics) {
  state_.lost_count = std::max(state_.lost_count, CountMissingFrames(statistics));
}

void TapLossAccount::HandleOpening(const TransmitStatistics& statistics) {
  AddStatistics(statistics, /*are_unqueued_frames_lost=*/true);
  state_.lost_count = std::max(state_.lost_count, state_.unqueued_count);
  state_.has_lost_frames |= GetReadFrameCount() != state_.earlier_read_count;
  Commit();
}

bool TapLossAccount::Update(const TransmitStatistics& statistics, bool is_device_empty) {
  AddStatistics(statistics, /*are_unqueued_frames_lost=*/false);
  const bool is_idle = statistics.queued_count == 0 && is_device_empty;
  const bool has_uncounted_frames = is_idle && CountMissingFrames(statistics) > state_.lost_count;
  // A frame whose sender is preempted between two queues would count as lost, so a port settles
  // only if it has a known loss, or frames are missing in two updates in a row.
  state_.has_lost_frames |= has_uncounted_frames && is_loss_suspected_;
  is_loss_suspected_ = has_uncounted_frames && !state_.has_lost_frames;
  if (state_.has_lost_frames && is_idle) Settle(statistics);
  Commit();
  // The host can discard its qdisc's backlog, which causes no input.
  return is_loss_suspected_ || !is_idle;
}

void TapLossAccount::Finish(const TransmitStatistics& statistics, uint64_t frame_count) {
  AddStatistics(statistics, /*are_unqueued_frames_lost=*/false);
  state_.lost_count += frame_count;
  Settle(statistics);
  Commit();
}

void TapLossAccount::Commit() {
  state_.refusals = BuildRefusals(
      storage_, state_.lost_count - std::exchange(committed_lost_count_, state_.lost_count));
  // A port that replaces this one is constructed before this one closes.
  DoubleBuffer<TapLossCommit>& commit = storage_.port_commits().tap_loss;
  if (commit.Get().device_id == state_.device_id) commit.Set(state_);
  state_.refusals.Apply(storage_.counters);
  storage_.counters.unread.Add(std::exchange(misaddressed_count_, 0));
}

void TapLossAccount::FinishRemovedDevice(const PortStorage& storage,
                                         const std::optional<SentFrameCounts>& counts) {
  const uint64_t device_id = storage.port_commits().tap_loss.Get().device_id;
  const TapRemovalReport& report = storage.port_commits().tap_removal_report.Get();
  if (device_id == 0 || (!counts && report.account_device_id != device_id)) return;
  const TransmitStatistics statistics{.sent_counts = counts.value_or(SentFrameCounts{
                                          report.offered_count, {report.entered_count}})};
  TapLossAccount account(storage, device_id, /*is_multi_queue=*/true, {});
  // The port will recover the frames of a read that the kill has interrupted.
  account.final_read_count_ = CountReadFrames(storage, storage.RecoverTapCommit());
  account.AddStatistics(statistics, /*are_unqueued_frames_lost=*/true);
  account.Settle(statistics);
  account.Commit();
}

void TapLossAccount::CountUnopenedDevices(const PortStorage& storage) {
  PortCommits& commits = storage.port_commits();
  const uint64_t total = commits.tap_removal_report.Get().unopened_total;
  const uint64_t frame_count = total - commits.tap_removal.Get().unopened_total;
  if (frame_count == 0) return;
  commits.tap_removal.Set({total, BuildRefusals(storage, frame_count)})
      .refusals.Apply(storage.counters);
}

void ReportRemovedDevice(PortCommits& commits, uint64_t device_id, const SentFrameCounts& counts) {
  TapRemovalReport report = commits.tap_removal_report.Get();
  if (std::exchange(report.last_device_id, device_id) == device_id) return;
  if (commits.tap_loss.Get().device_id == device_id) {
    report.account_device_id = device_id;
    report.offered_count = counts.offered_count;
    report.entered_count = counts.GetEnteredCount();
  } else {
    report.unopened_total += counts.offered_count;
  }
  commits.tap_removal_report.Set(report);
}

bool HasUnreadFrames(const PortStorage& storage, uint64_t device_id,
                     const SentFrameCounts& counts) {
  const TapLossCommit& account = storage.port_commits().tap_loss.Get();
  const uint64_t read_count =
      CountReadFrames(storage, storage.port_commits().tap.Get()) - account.earlier_read_count;
  return account.device_id == device_id &&
         counts.GetEnteredCount() + account.unqueued_count > read_count + account.lost_count;
}

}  // namespace suvi

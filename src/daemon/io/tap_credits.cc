#include "daemon/io/tap_credits.h"

#include <system_error>

namespace suvi {

void TapCredits::Poll(TapQueueReader& reader) {
  task_.Poll(/*needs_run=*/false, [] { return true; });
  if (task_.is_running()) return;
  for (size_t index = 0; index < qdiscs_.queue_count; ++index) {
    const TapQueueReader::Totals& totals = reader.GetTotals(index);
    const TapQueueReader::Totals base = renewal_totals_[index].value_or(TapQueueReader::Totals());
    if (totals.read_count == base.read_count) continue;
    const uint64_t cost = totals.size - base.size +
                          (totals.read_count - base.read_count) * TapQdiscs::GetPacketCost(index);
    if (!renewal_totals_[index] || cost >= qdiscs_.GetCredit(index) / 2) RequestRenewal(index);
  }
  const TapQueueSet queues = reader.SelectEmptyQueues(due_queues_);
  if (queues.none()) return;
  due_queues_ &= ~queues;
  for (size_t index = 0; index < qdiscs_.queue_count; ++index) {
    if (queues[index]) renewal_totals_[index] = reader.GetTotals(index);
  }
  task_.Poll(/*needs_run=*/true, [this, queues] {
    for (size_t index = 0; index < qdiscs_.queue_count; ++index) {
      if (!queues[index]) continue;
      try {
        plugged_queues_[index] = qdiscs_.RenewCredit(socket_, index, plugged_queues_[index]);
      } catch (const std::system_error&) {
        // The device is gone, or has other qdiscs. Otherwise its backlog causes another request.
        plugged_queues_.reset(index);
      }
    }
    return true;
  });
}

}  // namespace suvi

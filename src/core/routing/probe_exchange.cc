#include "core/routing/probe_exchange.h"

#include <algorithm>
#include <utility>

namespace suvi {
namespace {

// In whole vectors. A new session sends one, and a withdrawal must still pass after that.
constexpr size_t kReserveVectorCount = 3;
// The bucket holds this many periods' budget. While the budget is short, an update waits for a full
// bucket. By then the previous one is acknowledged, and need not be repeated.
constexpr double kBucketPeriods = 4;

}  // namespace

ProbeExchange::ProbeExchange(size_t vector_size)
    : advertised_(vector_size),
      received_(vector_size),
      change_versions_(vector_size / kProbeBlockSize),
      is_deferred_(change_versions_.size()),
      reserve_(static_cast<double>(kReserveVectorCount * GetMaxEntriesSize(vector_size))) {
  unacknowledged_blocks_.reserve(change_versions_.size());
  deferred_blocks_.reserve(change_versions_.size());
}

void ProbeExchange::Reset() { *this = ProbeExchange(advertised_.size()); }

void ProbeExchange::AddBudget(double byte_count) {
  is_bucket_full_ = spent_size_ - byte_count <= -kBucketPeriods * byte_count;
  spent_size_ = is_bucket_full_ ? -kBucketPeriods * byte_count : spent_size_ - byte_count;
}

void ProbeExchange::MarkChanged(size_t block) {
  if (change_versions_[block] == 0) unacknowledged_blocks_.push_back(block);
  change_versions_[block] = sent_version_ + 1;
}

void ProbeExchange::DeferBlock(size_t block) {
  if (!is_deferred_[block]) deferred_blocks_.push_back(block);
  is_deferred_[block] = true;
}

// A full bucket pays for one block, however small it is.
void ProbeExchange::ReleaseDeferredBlocks() {
  auto block = deferred_blocks_.begin();
  for (; block != deferred_blocks_.end(); ++block) {
    if (!CanAfford(unacknowledged_blocks_.size() + 1) && !std::exchange(is_bucket_full_, false)) {
      break;
    }
    is_deferred_[*block] = false;
    MarkChanged(*block);
  }
  deferred_blocks_.erase(deferred_blocks_.begin(), block);
}

void ProbeExchange::HandleAcknowledgment(uint64_t version) {
  std::erase_if(unacknowledged_blocks_, [&](uint16_t block) {
    if (change_versions_[block] > std::min(version, sent_version_)) return false;
    change_versions_[block] = 0;
    return true;
  });
}

VectorUpdate ProbeExchange::BuildUpdate(uint8_t* buffer) {
  const size_t block_count = unacknowledged_blocks_.size() + deferred_blocks_.size();
  const bool can_send = CanSendUrgentChange() || is_bucket_full_ || CanAfford(block_count);
  if (block_count == 0 || !can_send) return {received_version_};
  ReleaseDeferredBlocks();
  ByteWriter writer(buffer);
  for (const uint16_t block : unacknowledged_blocks_) {
    writer.Write<uint16_t>(block);
    writer.WriteBytes(Bytes(advertised_).subspan(block * kProbeBlockSize, kProbeBlockSize));
  }
  spent_size_ += static_cast<double>(writer.size());
  is_bucket_full_ = false;
  is_urgent_ = false;
  return {received_version_, ++sent_version_, Bytes(buffer, writer.size())};
}

}  // namespace suvi

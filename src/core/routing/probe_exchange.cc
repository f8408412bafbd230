#include "core/routing/probe_exchange.h"

#include <algorithm>

namespace suvi {
namespace {

// In whole vectors. A new session sends one, and a withdrawal must still pass after that.
constexpr size_t kReserveVectorCount = 3;

}  // namespace

ProbeExchange::ProbeExchange(size_t vector_size)
    : advertised_(vector_size),
      received_(vector_size),
      change_versions_(vector_size / kProbeBlockSize),
      reserve_(static_cast<double>(kReserveVectorCount * GetMaxEntriesSize(vector_size))) {
  unacknowledged_blocks_.reserve(change_versions_.size());
}

void ProbeExchange::Reset() { *this = ProbeExchange(advertised_.size()); }

void ProbeExchange::AddBudget(double byte_count) {
  spent_size_ = std::max(spent_size_, 0.0) - byte_count;
}

void ProbeExchange::MarkChanged(size_t block) {
  if (change_versions_[block] == 0) unacknowledged_blocks_.push_back(block);
  change_versions_[block] = sent_version_ + 1;
}

void ProbeExchange::HandleAcknowledgment(uint64_t version) {
  std::erase_if(unacknowledged_blocks_, [&](uint16_t block) {
    if (change_versions_[block] > std::min(version, sent_version_)) return false;
    change_versions_[block] = 0;
    return true;
  });
}

VectorUpdate ProbeExchange::BuildUpdate(uint8_t* buffer) {
  if (unacknowledged_blocks_.empty() || (spent_size_ > 0 && !CanSendUrgentChange())) {
    return {received_version_};
  }
  ByteWriter writer(buffer);
  for (const uint16_t block : unacknowledged_blocks_) {
    writer.Write<uint16_t>(block);
    writer.WriteBytes(Bytes(advertised_).subspan(block * kProbeBlockSize, kProbeBlockSize));
  }
  spent_size_ += static_cast<double>(writer.size());
  is_urgent_ = false;
  return {received_version_, ++sent_version_, Bytes(buffer, writer.size())};
}

}  // namespace suvi

#include "core/switch/query_relay.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <utility>

namespace suvi {

bool QueryRelay::HandleRecord(Bytes bytes) {
  std::optional<QueryRecord> record = ParseQueryRecord(bytes);
  if (!record) return false;
  // The sender's file gives this switch another label.
  if (record->route[record->hop_index] != label_) return true;
  has_work_ = true;
  if (record->kind != QueryKind::kRequest) {
    ReturnResponse(std::move(*record));
  } else if (record->hop_index + size_t{1} == record->route.size()) {
    if (requests_.size() < kMaxRequestCount) requests_.push_back(std::move(*record));
  } else if (const SwitchLabel neighbor = record->route[++record->hop_index];
             !links_.SendQueryRecord(neighbor, FormatQueryRecord(*record))) {
    record->route.resize(record->hop_index--);
    record->kind = QueryKind::kDeadEnd;
    record->payload.clear();
    SendResponse(std::move(*record));
  }
  return true;
}

void QueryRelay::SendResponse(QueryRecord response) {
  response.down_neighbors = links_.ListDownNeighbors();
  ReturnResponse(std::move(response));
}

void QueryRelay::ReturnResponse(QueryRecord response) {
  if (response.hop_index > 0) {
    const SwitchLabel neighbor = response.route[--response.hop_index];
    links_.SendQueryRecord(neighbor, FormatQueryRecord(response));
  } else if (responses_.size() < kMaxResponseCount) {
    responses_.push_back(std::move(response));
  }
}

const QueryRelay::CachedAnswer* QueryRelay::FindAnswer(const QueryRecord& request, TimePoint now,
                                                       Answerer answer) {
  const auto cached = std::ranges::find_if(cache_, [&](const CachedAnswer& entry) {
    return entry.client_id == request.client_id && entry.question == request.payload;
  });
  if (cached != cache_.end()) {
    cache_.splice(cache_.begin(), cache_, cached);
  } else {
    if (answer_time_ > now) return nullptr;
    answer_time_ =
        std::max(answer_time_, now - (kMaxAnswerBurst - 1) * kAnswerSpacing) + kAnswerSpacing;
    std::vector<uint8_t> bytes = answer(request.payload);
    const auto hash = static_cast<uint32_t>(XXH3_64bits(bytes.data(), bytes.size()));
    cache_size_ += bytes.size();
    cache_.push_front({request.client_id, request.payload, std::move(bytes), hash});
  }
  cache_.front().use_time = now;
  return &cache_.front();
}

TimePoint QueryRelay::Serve(TimePoint now, Answerer answer, ResponseHandler deliver) {
  const size_t request_count = requests_.size();
  requests_.remove_if([&](QueryRecord& record) {
    const CachedAnswer* cached = FindAnswer(record, now, answer);
    if (cached == nullptr) return false;
    // The request is for a longer answer that this one has replaced.
    if (record.offset >= cached->bytes.size()) record.offset = 0;
    const Bytes rest = Bytes(cached->bytes).subspan(record.offset);
    const Bytes piece = rest.first(std::min(rest.size(), kQueryPieceSize));
    record.kind = QueryKind::kAnswer;
    record.answer_size = cached->bytes.size();
    record.answer_hash = cached->hash;
    record.payload.assign(piece.begin(), piece.end());
    SendResponse(std::move(record));
    return true;
  });
  while (!cache_.empty() && (cache_.size() > kMaxCacheCount || cache_size_ > kMaxCacheSize ||
                             now - cache_.back().use_time >= kCacheTimeout)) {
    cache_size_ -= cache_.back().bytes.size();
    cache_.pop_back();
  }
  for (const QueryRecord& response : std::exchange(responses_, {})) {
    deliver(response.client_id, FormatQueryRecord(response));
  }
  has_work_ = !requests_.empty() || !cache_.empty();
  // The links send the new pieces in the next batch.
  if (requests_.size() < request_count) return now;
  return requests_.empty() ? kNever : answer_time_;
}

}  // namespace suvi

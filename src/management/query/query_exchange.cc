#include "management/query/query_exchange.h"

#include <algorithm>
#include <utility>

#include "core/link/query_queue.h"
#include "core/switch/query_relay.h"

namespace suvi {
namespace {

// Half of a link's queue, so that two commands can run at once.
constexpr size_t kMaxWindow = QueryQueue::kMaxSize / kQueryPieceSize / 2;
constexpr size_t kMinWindow = 2;
// A round trip across a Clos under load.
constexpr int kWindowPeriods = 4;
// So that four commands at once evict no answer that is still being fetched.
constexpr size_t kMaxQueriesPerAgent = QueryRelay::kMaxCacheCount / 4;
// After this many timeouts in a row, a proxy is asked. Once pieces have arrived, which that would
// discard, it takes three times as many.
constexpr int kAgentTimeoutCount = 2;
// On routes with a link that was known to be down. A very lossy link is up only at times.
constexpr int kMaxDeadEndCount = 3;
constexpr int kMaxVersion = 16;
constexpr int kGiveUpTimeoutCount = 12;
constexpr Duration kMinGiveUpTime = std::chrono::seconds(2);
// Bounds the work of one Poll while most windows are full.
constexpr size_t kMaxBlockedCount = 256;

}  // namespace

QueryExchange::QueryExchange(const Topology& topology, const SwitchLabels& labels, uint64_t seed)
    : topology_(topology),
      labels_(labels),
      probe_period_(topology.settings.probe_period.value()),
      random_(seed),
      client_id_(random_()),
      routes_(topology, labels) {
  for (size_t id = 0; id < topology.switches.size(); ++id)
    machine_switches_[topology.switches[id].endpoint.address].push_back(id);
}

void QueryExchange::Begin(std::vector<Question> questions, TimePoint now) {
  queries_.clear();
  waiting_pieces_.clear();
  for (Question& question : questions) {
    waiting_pieces_.push_back({queries_.size()});
    queries_.push_back({std::move(question)});
  }
  // Neighbors in the list would share their links.
  std::shuffle(waiting_pieces_.begin(), waiting_pieces_.end(), random_);
  open_count_ = queries_.size();
  requests_.clear();
  outstanding_ids_.clear();
  window_counts_.assign(topology_.links.size(), 0);
  agent_counts_.assign(topology_.switches.size(), 0);
  longest_round_trip_ /= 2;
  longest_timeout_ = {};
  progress_time_ = now;
}

bool QueryExchange::IsMissing(const Piece& piece) const {
  const Query& query = queries_[piece.query];
  return query.is_open && piece.version == query.version &&
         (query.has_piece.empty() || !query.has_piece[piece.index]);
}

size_t QueryExchange::GetWindow(uint32_t link) const {
  const double size = QueryQueue::kIdleShare *
                      topology_.links[link].rate.GetBytesIn(kWindowPeriods * probe_period_);
  return static_cast<size_t>(std::clamp<double>(size / kQueryPieceSize, kMinWindow, kMaxWindow));
}

// A record waits up to half a period at each switch, and the agent takes one more batch.
Duration QueryExchange::GetTimeout(const QueryRoutes::Route& route) const {
  Duration timeout = 2 * probe_period_ + kMaxQueriesPerAgent * QueryRelay::kAnswerSpacing;
  Duration piece_time{};
  for (const uint32_t index : route.links) {
    const TopologyLink& link = topology_.links[index];
    timeout += probe_period_ + 2 * link.delay;
    piece_time =
        std::max(piece_time, link.rate.GetTransferTime(kQueryPieceSize / QueryQueue::kMinShare));
  }
  return timeout + piece_time;
}

SwitchId QueryExchange::ChooseAgent(const Query& query) {
  const SwitchId current = query.agent.value_or(query.question.subject);
  const int max_timeout_count = (query.has_piece.empty() ? 1 : 3) * kAgentTimeoutCount;
  if (!query.question.allows_proxy ||
      (query.timeout_count < max_timeout_count && routes_.IsReachable(current))) {
    return current;
  }
  std::vector<SwitchId> ids = machine_switches_[topology_.switches[current].endpoint.address];
  std::erase_if(ids, [&](SwitchId id) { return id == current || !routes_.IsReachable(id); });
  return ids.empty() ? current : ids[random_.DrawBelow(ids.size())];
}

void QueryExchange::SetAgent(Query& query, std::optional<SwitchId> agent) {
  if (query.agent) --agent_counts_[*query.agent];
  query.agent = agent;
  if (agent) ++agent_counts_[*agent];
}

bool QueryExchange::SendRequest(Piece piece, TimePoint now, const Sender& send) {
  Query& query = queries_[piece.query];
  if (now < query.retry_time) return false;
  const SwitchId agent = ChooseAgent(query);
  QueryRoutes::Route route = routes_.DrawRoute(agent, random_);
  if (route.links.empty() || route.switches.size() > kMaxQueryRouteSize ||
      window_counts_[route.links.front()] >= GetWindow(route.links.front()) ||
      (agent != query.agent && agent_counts_[agent] >= kMaxQueriesPerAgent)) {
    return false;
  }
  if (agent != query.agent) {
    SetAgent(query, agent);
    query.timeout_count = 0;
    if (!query.has_piece.empty()) {
      DiscardPieces(query);
      piece = {piece.query, 0, query.version};
    }
  }
  QueryRecord record{.client_id = client_id_,
                     .request_id = next_request_id_++,
                     .offset = static_cast<uint32_t>(piece.index * kQueryPieceSize),
                     .payload = query.question.bytes};
  for (const SwitchId id : route.switches) record.route.push_back(labels_.GetLabel(id));
  send(route.switches.front(), FormatQueryRecord(record));
  ++window_counts_[route.links.front()];
  outstanding_ids_.insert(record.request_id);
  longest_timeout_ = std::max(longest_timeout_, GetTimeout(route));
  requests_[record.request_id] = {piece, std::move(route), now, !routes_.IsReachable(agent)};
  return true;
}

bool QueryExchange::ReleaseRequest(uint32_t request_id) {
  if (outstanding_ids_.erase(request_id) == 0) return false;
  --window_counts_[requests_.at(request_id).route.links.front()];
  return true;
}

TimePoint QueryExchange::Poll(TimePoint now, const Sender& send) {
  const Duration min_timeout = 2 * longest_round_trip_;
  if (now - progress_time_ >
      std::max(kMinGiveUpTime, kGiveUpTimeoutCount * std::max(longest_timeout_, min_timeout))) {
    for (Query& query : queries_) FinishQuery(query, /*is_answered=*/false);
  }
  for (const uint32_t id : std::vector(outstanding_ids_.begin(), outstanding_ids_.end())) {
    const Request& request = requests_.at(id);
    // The ids are in order of time.
    if (now - request.send_time < min_timeout) break;
    if (now - request.send_time < GetTimeout(request.route)) continue;
    ReleaseRequest(id);
    if (!IsMissing(request.piece)) continue;
    routes_.RecordTimeout(request.route);
    ++queries_[request.piece.query].timeout_count;
    waiting_pieces_.push_front(request.piece);
  }
  size_t blocked_count = 0;
  for (size_t count = waiting_pieces_.size(); count > 0 && blocked_count < kMaxBlockedCount;
       --count) {
    const Piece piece = waiting_pieces_.front();
    waiting_pieces_.pop_front();
    if (!IsMissing(piece)) continue;
    if (SendRequest(piece, now, send)) {
      blocked_count = 0;
    } else {
      ++blocked_count;
      waiting_pieces_.push_back(piece);
    }
  }
  // A gateway reports its links only with a dead end, so nothing else shows that one has come up.
  if (blocked_count == kMaxBlockedCount && progress_time_ > link_retry_time_) {
    routes_.ForgetGatewayReports();
    link_retry_time_ = now + kWindowPeriods * probe_period_;
  }
  return now + probe_period_ / 2;
}

void QueryExchange::HandleRecord(Bytes bytes, TimePoint now) {
  const std::optional<QueryRecord> record = ParseQueryRecord(bytes);
  if (!record || record->kind == QueryKind::kRequest || record->client_id != client_id_) return;
  const auto entry = requests_.find(record->request_id);
  if (entry == requests_.end()) return;
  const size_t hop_count = record->route.size() - 1;
  const size_t link_count = entry->second.route.links.size();
  if (record->kind == QueryKind::kAnswer ? hop_count != link_count : hop_count >= link_count)
    return;
  const bool was_outstanding = ReleaseRequest(record->request_id);
  const Request request = std::move(requests_.extract(entry).mapped());
  longest_round_trip_ = std::max(longest_round_trip_, now - request.send_time);
  routes_.RecordResponse(std::span(request.route.links).first(hop_count));
  routes_.SetDownNeighbors(request.route.switches[hop_count], record->down_neighbors);

  Query& query = queries_[request.piece.query];
  if (record->kind == QueryKind::kAnswer) {
    HandleAnswer(request, *record, now);
  } else {
    const SwitchLabel next_label = labels_.GetLabel(request.route.switches[hop_count + 1]);
    if (std::ranges::count(record->down_neighbors, next_label) == 0)
      routes_.RemoveLink(request.route.links[hop_count]);
    // The pieces of one query count together.
    if (request.is_last_resort && request.send_time >= query.retry_time) {
      query.retry_time = now + probe_period_;
      if (++query.dead_end_count == kMaxDeadEndCount) FinishQuery(query, /*is_answered=*/false);
    }
  }
  if (was_outstanding && IsMissing(request.piece)) waiting_pieces_.push_front(request.piece);
}

void QueryExchange::HandleAnswer(const Request& request, const QueryRecord& record, TimePoint now) {
  Query& query = queries_[request.piece.query];
  const SwitchId agent = request.route.switches.back();
  if (!query.is_open || request.piece.version != query.version) return;
  if (!query.has_piece.empty()) {
    if (agent != query.agent) return;
    if (record.answer_hash != query.answer_hash || record.answer_size != query.answer.size())
      DiscardPieces(query);
    if (!query.is_open) return;
  }
  const size_t index = record.offset / kQueryPieceSize;
  if (query.has_piece.empty()) {
    SetAgent(query, agent);
    query.answer.resize(record.answer_size);
    query.answer_hash = record.answer_hash;
    query.has_piece.resize(
        std::max<size_t>((record.answer_size + kQueryPieceSize - 1) / kQueryPieceSize, 1));
    // Before other queries, so that the agent need not keep its answer for long.
    for (size_t other = 0; other < query.has_piece.size(); ++other) {
      if (other != index) waiting_pieces_.push_front({request.piece.query, other, query.version});
    }
  }
  if (query.has_piece[index]) return;
  query.has_piece[index] = true;
  std::ranges::copy(record.payload, query.answer.begin() + record.offset);
  query.timeout_count = query.dead_end_count = 0;
  progress_time_ = now;
  if (std::ranges::count(query.has_piece, false) == 0) FinishQuery(query, /*is_answered=*/true);
}

void QueryExchange::DiscardPieces(Query& query) {
  query.has_piece.clear();
  if (++query.version > kMaxVersion) FinishQuery(query, /*is_answered=*/false);
}

void QueryExchange::FinishQuery(Query& query, bool is_answered) {
  if (!std::exchange(query.is_open, false)) return;
  query.is_answered = is_answered;
  SetAgent(query, std::nullopt);
  --open_count_;
}

std::vector<std::optional<std::vector<uint8_t>>> QueryExchange::TakeAnswers() {
  std::vector<std::optional<std::vector<uint8_t>>> answers(queries_.size());
  for (size_t index = 0; index < answers.size(); ++index) {
    if (queries_[index].is_answered) answers[index] = std::move(queries_[index].answer);
  }
  return answers;
}

}  // namespace suvi

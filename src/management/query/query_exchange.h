#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "core/wire/query_record.h"
#include "management/query/query_routes.h"

namespace suvi {

struct Question {
  // A switch of another machine.
  SwitchId subject = 0;
  std::vector<uint8_t> bytes;
  // Whether another switch of the subject's machine can answer.
  bool allows_proxy = false;
};

// The asking end of core/wire/query_record.h, without I/O or a clock. It holds all the state of a
// query, so the switches hold none that they could lose.
//
// It requests each piece by itself, and again on another route after a timeout or a dead end. A
// window on each first link bounds what waits in the switches' queues. A question fails once every
// route to its machine has repeatedly ended at a link that is down, or when no question has made
// progress for a dozen timeouts.
class QueryExchange {
 public:
  using Sender = std::function<void(SwitchId gateway, Bytes record)>;

  // `topology` and `labels` must outlive the object.
  QueryExchange(const Topology& topology, const SwitchLabels& labels, uint64_t seed);

  [[nodiscard]] uint32_t client_id() const { return client_id_; }
  void SetGateway(SwitchId id, bool is_connected) { routes_.SetGateway(id, is_connected); }

  // Abandons the previous questions, but keeps what they have shown about links.
  void Begin(std::vector<Question> questions, TimePoint now);
  void HandleRecord(Bytes bytes, TimePoint now);
  // Sends the requests that are due, and returns the time of the next call.
  TimePoint Poll(TimePoint now, const Sender& send);
  [[nodiscard]] bool is_finished() const { return open_count_ == 0; }
  // For each question; nothing if it has failed.
  std::vector<std::optional<std::vector<uint8_t>>> TakeAnswers();

 private:
  struct Query {
    Question question;
    // The switch that is asked, from the first request on.
    std::optional<SwitchId> agent;
    std::vector<uint8_t> answer;
    uint32_t answer_hash = 0;
    // By piece. Empty until one has arrived.
    std::vector<bool> has_piece;
    // These two count since the last new piece.
    int timeout_count = 0;
    int dead_end_count = 0;
    // Increases when the pieces so far are discarded.
    int version = 0;
    TimePoint retry_time;
    bool is_open = true;
    bool is_answered = false;
  };

  struct Piece {
    size_t query = 0;
    size_t index = 0;
    int version = 0;
  };

  struct Request {
    Piece piece;
    QueryRoutes::Route route;
    TimePoint send_time;
    bool is_last_resort = false;
  };

  [[nodiscard]] bool IsMissing(const Piece& piece) const;
  [[nodiscard]] size_t GetWindow(uint32_t link) const;
  [[nodiscard]] Duration GetTimeout(const QueryRoutes::Route& route) const;
  SwitchId ChooseAgent(const Query& query);
  // Moves the query to `agent`, or to none.
  void SetAgent(Query& query, std::optional<SwitchId> agent);
  // Returns false if the piece has to wait.
  bool SendRequest(Piece piece, TimePoint now, const Sender& send);
  // Frees the request's slot in its window. Returns false if it has none.
  bool ReleaseRequest(uint32_t request_id);
  void HandleAnswer(const Request& request, const QueryRecord& record, TimePoint now);
  void DiscardPieces(Query& query);
  void FinishQuery(Query& query, bool is_answered);

  const Topology& topology_;
  const SwitchLabels& labels_;
  Duration probe_period_;
  Random random_;
  uint32_t client_id_;
  QueryRoutes routes_;
  std::map<MachineAddress, std::vector<SwitchId>> machine_switches_;

  std::vector<Query> queries_;
  size_t open_count_ = 0;
  std::deque<Piece> waiting_pieces_;
  // Also those that have timed out, since their responses may only be late.
  std::map<uint32_t, Request> requests_;
  std::set<uint32_t> outstanding_ids_;
  uint32_t next_request_id_ = 0;
  // The outstanding requests by first link, and the open queries by agent.
  std::vector<size_t> window_counts_;
  std::vector<size_t> agent_counts_;
  Duration longest_round_trip_{};
  Duration longest_timeout_{};
  TimePoint progress_time_;
  // Progress after this time, with full windows, has the gateways' down links tried again.
  TimePoint link_retry_time_;
};

}  // namespace suvi

#pragma once

#include <absl/functional/function_ref.h>

#include <list>

#include "core/wire/query_record.h"

namespace suvi {

class QueryLinks {
 public:
  virtual ~QueryLinks() = default;

  // Returns false if no working link leads to `neighbor`.
  virtual bool SendQueryRecord(SwitchLabel neighbor, Bytes record) = 0;
  [[nodiscard]] virtual std::vector<SwitchLabel> ListDownNeighbors() const = 0;
};

// Passes query records along their routes, and cuts this switch's answers into pieces. It repeats
// nothing and uses no routing state, so queries also work where routes are wrong.
//
// The pieces of an answer come from one copy in a cache. If that has been evicted, or the process
// has restarted, the new answer has another hash, and the command begins again.
class QueryRelay {
 public:
  // Both bound the work: the mean time between two new answers, and how many may follow at once.
  static constexpr Duration kAnswerSpacing = std::chrono::milliseconds(2);
  static constexpr int kMaxAnswerBurst = 8;
  // Of the requests that wait for that rate.
  static constexpr size_t kMaxRequestCount = 64;
  static constexpr size_t kMaxCacheCount = 64;
  static constexpr size_t kMaxCacheSize = 512 << 10;
  // Since an answer's last use.
  static constexpr Duration kCacheTimeout = std::chrono::seconds(30);

  // The result has at most kMaxAnswerSize bytes.
  using Answerer = absl::FunctionRef<std::vector<uint8_t>(Bytes question)>;
  using ResponseHandler = absl::FunctionRef<void(uint32_t client_id, Bytes record)>;

  QueryRelay(SwitchLabel label, QueryLinks& links) : label_(label), links_(links) {}

  // Takes a record from a neighbor or a local command. Returns false if it is malformed.
  bool HandleRecord(Bytes bytes);

  [[nodiscard]] bool has_work() const { return has_work_; }
  // Call it after each batch while has_work(). Passes the responses for local commands to
  // `deliver`, and returns when it needs the next batch.
  TimePoint Serve(TimePoint now, Answerer answer, ResponseHandler deliver);

 private:
  // A command has one window for each link.
  static constexpr size_t kMaxResponseCount = 4096;

  struct CachedAnswer {
    uint32_t client_id = 0;
    std::vector<uint8_t> question;
    std::vector<uint8_t> bytes;
    uint32_t hash = 0;
    TimePoint use_time;
  };

  // Returns null if the answer is not cached, and the rate allows no new one.
  const CachedAnswer* FindAnswer(const QueryRecord& request, TimePoint now, Answerer answer);
  void SendResponse(QueryRecord response);
  void ReturnResponse(QueryRecord response);

  SwitchLabel label_;
  bool has_work_ = false;
  QueryLinks& links_;
  std::list<QueryRecord> requests_;
  std::vector<QueryRecord> responses_;
  // The most recently used comes first.
  std::list<CachedAnswer> cache_;
  size_t cache_size_ = 0;
  TimePoint answer_time_;
};

}  // namespace suvi

// htsim's connection matrices:
//
//   Nodes N / Connections N / Triggers N / Failures N
//   SRC->DST [id N] (start TIME | trigger ID) size BYTES [send_done_trigger ID] ...
//   trigger id ID (oneshot | multishot | barrier count N)
//
// A flow that waits for a trigger gets the flows that signal it as its dependencies. TIME is in
// picoseconds for htsim and in microseconds for its Ultra Ethernet fork, and no file says which.
#include <cmath>
#include <map>
#include <utility>

#include "base/text_file.h"
#include "core/config/values.h"
#include "lab/workload/dependency_graph.h"
#include "lab/workload/flow_file.h"
#include "lab/workload/flow_id_index.h"
#include "lab/workload/import.h"
#include "lab/workload/load_meter.h"
#include "lab/workload/token_lines.h"

namespace suvi {
namespace {

enum class TriggerKind : uint8_t { kOneshot, kMultishot, kBarrier };

}  // namespace

template <>
inline constexpr auto kEnumNames<TriggerKind> =
    std::to_array<std::string_view>({"oneshot", "multishot", "barrier"});

namespace {

// The limit of a flow file.
constexpr Duration kMaxStart = std::chrono::days(10);
// About one packet's time at the rates that htsim simulates.
constexpr Duration kMinPlausibleLastStart = std::chrono::microseconds(1);

struct Trigger {
  // 0 until it is declared.
  size_t line = 0;
  TriggerKind kind = TriggerKind::kOneshot;
  size_t signal_count = 1;
  std::vector<FlowIndex> signalers;
  std::vector<FlowIndex> waiters;
};

struct Connection {
  Flow flow;
  std::optional<uint64_t> id;
  size_t line = 0;
  std::vector<Dependency> after;
};

// A header line, and the records that it counts.
struct RecordCount {
  size_t declared = 0;
  size_t found = 0;
  size_t line = 0;
};

uint64_t ParseId(std::string_view text) { return ParseInteger(text, 1); }

class HtsimParser {
 public:
  HtsimParser(std::string_view file_name, const ImportOptions& options)
      : file_name_(file_name), options_(options) {}

  void AddLine(Tokens tokens, size_t line) {
    const std::string keyword = NormalizeName(tokens[0]);
    if (IsNumeric(tokens[0]) && tokens[0].find("->") != std::string_view::npos) {
      CountRecord("connections");
      AddConnection(tokens, line);
    } else if (keyword == "trigger") {
      CountRecord("triggers");
      AddTrigger(tokens.subspan(1), line);
    } else if (keyword == "failure") {
      CountRecord("failures");
      result_.warnings.push_back(fmt::format(
          "{}:{}: ignored a failure; write it as a `cut` in a fault file", file_name_, line));
    } else if (is_in_body_ || IsNumeric(tokens[0])) {
      throw InputError(
          fmt::format("expected SRC->DST, `trigger` or `failure`, found {}", Quote(tokens[0])));
    } else if (counts_.contains(keyword)) {
      if (tokens.size() != 2) throw InputError(fmt::format("expected `{} <count>`", tokens[0]));
      counts_[keyword] = {.declared = ParseInteger(tokens[1], 0, kMaxFlowCount), .line = line};
    }
  }

  ImportResult Finish() {
    if (counts_["connections"].line == 0) ThrowFileError(file_name_, 1, "expected `Connections N`");
    for (const auto& [name, count] : counts_) {
      if (count.found == count.declared) continue;
      ThrowFileError(file_name_, count.line,
                     fmt::format("the header declares {} {}, but the file has {}", count.declared,
                                 name, count.found));
    }
    CheckTimeUnit();
    for (const auto& [id, trigger] : triggers_) {
      if (!trigger.waiters.empty()) ResolveTrigger(id, trigger);
    }
    const bool has_ids = std::ranges::any_of(
        connections_, [](const Connection& connection) { return connection.id.has_value(); });
    for (const Connection& connection : connections_) {
      std::string id = has_ids ? fmt::format("line-{}", connection.line) : "";
      if (connection.id) id = std::to_string(*connection.id);
      result_.flows.AddFlow(connection.flow, connection.after, id);
    }
    if (const auto flow = FlowIdIndex(result_.flows).first_duplicate()) {
      ThrowFileError(file_name_, connections_[*flow].line,
                     fmt::format("id {} is already used", result_.flows.GetId(*flow)));
    }
    if (const auto flow = DependencyGraph(result_.flows).FindFlowInCycle()) {
      ThrowFileError(file_name_, connections_[*flow].line,
                     "the connection's trigger depends on the connection itself");
    }
    return std::move(result_);
  }

 private:
  void CountRecord(const std::string& name) {
    is_in_body_ = true;
    RecordCount& count = counts_[name];
    if (++count.found > count.declared) {
      throw InputError(
          fmt::format("the header declares {} {}, but the file has more", count.declared, name));
    }
  }

  void AddConnection(Tokens tokens, size_t line) {
    const FlowIndex index = connections_.size();
    Connection connection{.line = line};
    const size_t arrow = tokens[0].find("->");
    connection.flow.source = ParseInteger(tokens[0].substr(0, arrow), 0, UINT32_MAX);
    connection.flow.destination = ParseInteger(tokens[0].substr(arrow + 2), 0, UINT32_MAX);
    std::optional<uint64_t> size_bytes;
    std::optional<uint64_t> trigger;
    std::optional<double> start;
    for (size_t position = 1; position < tokens.size(); ++position) {
      const std::string key = NormalizeName(tokens[position]);
      if (key == "addon") continue;
      if (++position == tokens.size()) throw InputError(fmt::format("{} has no value", Quote(key)));
      const std::string_view value = tokens[position];
      if (key == "id") {
        connection.id = ParseId(value);
      } else if (key == "start" && !trigger) {
        start = ParseNumber(value);
      } else if (key == "trigger" && !trigger) {
        trigger = ParseId(value);
      } else if (key == "size") {
        size_bytes = ParseInteger(value);
      } else if (key == "send_done_trigger" || key == "recv_done_trigger") {
        triggers_[ParseId(value)].signalers.push_back(index);
      } else if (key != "prio") {
        throw InputError(
            fmt::format("the attribute {} is unknown, or follows `trigger`", Quote(key)));
      }
    }
    if (!size_bytes || (!start && !trigger)) {
      throw InputError("a connection needs `size`, and `start` or `trigger`");
    }
    if (trigger) triggers_[*trigger].waiters.push_back(index);
    if (!trigger) {
      connection.flow.start = ConvertTime(*start);
      start_lines_.emplace(*start, line);
    }
    connection.flow.size_bytes = *size_bytes != 0 ? *size_bytes : GetUnlimitedSize(connection.flow);
    ValidateFlow(connection.flow, options_.topology);
    connections_.push_back(std::move(connection));
  }

  [[nodiscard]] Duration ConvertTime(double time) const {
    const TimeUnit unit = options_.time_unit.value_or(TimeUnit::kPicosecond);
    const double nanoseconds = time * std::pow(1000.0, static_cast<int>(unit)) / 1000;
    if (nanoseconds > ToSeconds(kMaxStart) * 1e9) {
      throw InputError(
          fmt::format("start {} is over 10 days in --time-unit {}", time, GetName(unit)));
    }
    return Duration(std::llround(nanoseconds));
  }

  void CheckTimeUnit() {
    constexpr std::string_view kRemedy =
        "give --time-unit us if the file is for the Ultra Ethernet fork of htsim, or else "
        "--time-unit ps";
    const auto merged = std::ranges::adjacent_find(
        start_lines_, {}, [&](const auto& entry) { return ConvertTime(entry.first); });
    const auto [last_start, last_line] = *start_lines_.rbegin();
    const bool is_unit_doubtful =
        !options_.time_unit && last_start > 0 && ConvertTime(last_start) < kMinPlausibleLastStart;
    if (merged != start_lines_.end()) {
      const auto [start, line] = *std::next(merged);
      const std::string cause = fmt::format(
          "start {} and start {} are the same nanosecond in --time-unit {}", merged->first, start,
          GetName(options_.time_unit.value_or(TimeUnit::kPicosecond)));
      if (is_unit_doubtful) ThrowFileError(file_name_, line, fmt::format("{}; {}", cause, kRemedy));
      result_.warnings.push_back(fmt::format("{}:{}: {}", file_name_, line, cause));
    } else if (is_unit_doubtful) {
      result_.warnings.push_back(
          fmt::format("{}:{}: read as picoseconds, every start is within 1 us; {}", file_name_,
                      last_line, kRemedy));
    }
  }

  [[nodiscard]] uint64_t GetUnlimitedSize(const Flow& flow) const {
    if (options_.unlimited_size_bytes) return *options_.unlimited_size_bytes;
    if (!options_.unlimited_duration || options_.topology == nullptr) {
      throw InputError(
          "size 0 means an unlimited flow; give --unlimited-size, or --unlimited-duration and "
          "--topology");
    }
    const double frame_bytes =
        GetHostLinkRate(*options_.topology, flow.source).GetBytesIn(*options_.unlimited_duration);
    const double payload =
        frame_bytes * flow.packet_bytes / (flow.packet_bytes + kFrameHeaderBytes);
    return static_cast<uint64_t>(std::clamp(payload, 1.0, 1e18));
  }

  void AddTrigger(Tokens tokens, size_t line) {
    std::optional<uint64_t> id;
    std::optional<uint64_t> count;
    std::optional<TriggerKind> kind;
    for (size_t position = 0; position < tokens.size(); ++position) {
      const std::string key = NormalizeName(tokens[position]);
      if ((key == "id" || key == "count") && position + 1 < tokens.size()) {
        (key == "id" ? id : count) = ParseId(tokens[++position]);
      } else {
        kind = ParseEnum<TriggerKind>(key, "trigger type");
      }
    }
    if (!id || !kind || count.has_value() != (kind == TriggerKind::kBarrier)) {
      throw InputError("expected `trigger id N` and `oneshot`, `multishot` or `barrier count N`");
    }
    Trigger& trigger = triggers_[*id];
    if (trigger.line != 0) {
      throw InputError(fmt::format("trigger {} is already declared in line {}", *id, trigger.line));
    }
    trigger.line = line;
    trigger.kind = *kind;
    trigger.signal_count = count.value_or(1);
  }

  void ResolveTrigger(uint64_t id, const Trigger& trigger) {
    if (trigger.line == 0) {
      ThrowFileError(file_name_, connections_[trigger.waiters[0]].line,
                     fmt::format("trigger {} is not declared", id));
    }
    const bool is_multishot = trigger.kind == TriggerKind::kMultishot;
    const size_t needed_count = is_multishot ? trigger.waiters.size() : trigger.signal_count;
    if (is_multishot ? trigger.signalers.size() < needed_count
                     : trigger.signalers.size() != needed_count) {
      ThrowFileError(
          file_name_, trigger.line,
          fmt::format("{} trigger {} needs {} signals, but the connections give {}",
                      GetName(trigger.kind), id, needed_count, trigger.signalers.size()));
    }
    if (!is_multishot) {
      const std::vector<Dependency> after = GroupSignalers(id, trigger.signalers);
      for (const FlowIndex waiter : trigger.waiters) connections_[waiter].after = after;
      return;
    }
    for (size_t index = 0; index < needed_count; ++index) {
      connections_[trigger.waiters[index]].after = {{trigger.signalers[index], false}};
    }
    if (trigger.signalers.size() > 1 && !std::exchange(has_multishot_warning_, true)) {
      result_.warnings.push_back(
          fmt::format("{}:{}: multishot triggers pair signals with waiting flows in file order, "
                      "not in order of completion",
                      file_name_, trigger.line));
    }
  }

  // A barrier's signalers become a job, so that each waiter needs one entry and not one for each
  // signaler. A flow that is already in another barrier's job is named by itself.
  std::vector<Dependency> GroupSignalers(uint64_t id, const std::vector<FlowIndex>& signalers) {
    std::vector<Dependency> after;
    JobIndex job = kNoJob;
    for (const FlowIndex signaler : signalers) {
      Flow& flow = connections_[signaler].flow;
      if (signalers.size() == 1 || flow.job != kNoJob) {
        after.push_back({signaler, false});
        continue;
      }
      if (job == kNoJob) {
        job = result_.flows.AddJob(fmt::format("barrier-{}", id));
        after.push_back({job, true});
      }
      flow.job = job;
    }
    return after;
  }

  std::string_view file_name_;
  const ImportOptions& options_;
  ImportResult result_;
  std::map<std::string, RecordCount> counts_ = {
      {"connections", {}}, {"triggers", {}}, {"failures", {}}};
  std::vector<Connection> connections_;
  std::map<uint64_t, Trigger> triggers_;
  // The first line of each distinct value of `start`. The start of the run is one of them.
  std::map<double, size_t> start_lines_ = {{0, 1}};
  bool is_in_body_ = false;
  bool has_multishot_warning_ = false;
};

}  // namespace

ImportResult ImportHtsim(std::string_view text, std::string_view file_name,
                         const ImportOptions& options) {
  HtsimParser parser(file_name, options);
  ParseTokenLines(text, file_name,
                  [&](Tokens tokens, size_t line) { parser.AddLine(tokens, line); });
  return parser.Finish();
}

}  // namespace suvi

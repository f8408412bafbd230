// The flow files of the ns-3 simulators of HPCC and ConWeave: a count, then that many records of
//
//   source destination priority_group [destination_port, in HPCC only] size_bytes start_seconds
//
// Any whitespace separates. Files often keep spare records and notes after the counted ones.
#include "base/text_file.h"
#include "core/config/values.h"
#include "lab/workload/flow_file.h"
#include "lab/workload/import.h"
#include "lab/workload/token_lines.h"

namespace suvi {
namespace {

constexpr size_t kHpccFieldCount = 6;
constexpr size_t kConweaveFieldCount = 5;

class Ns3Parser {
 public:
  Ns3Parser(ImportFormat format, const Topology* topology)
      : format_(format),
        field_count_(format == ImportFormat::kHpcc ? kHpccFieldCount : kConweaveFieldCount),
        topology_(topology) {}

  void AddLine(Tokens tokens, size_t line) {
    if (!declared_count_) {
      if (!IsNumeric(tokens[0])) return;  // A title.
      if (tokens.size() == kHpccFieldCount || tokens.size() == kConweaveFieldCount) {
        throw InputError("expected the number of flows before the first record");
      }
      declared_count_ = ParseInteger(tokens[0], 0, kMaxFlowCount);
      count_line_ = line;
      tokens = tokens.subspan(1);
    }
    if (!HasAllFlows() && record_.empty()) CheckDialect(tokens.size());
    for (; !tokens.empty() && !HasAllFlows(); tokens = tokens.subspan(1)) {
      record_.push_back(tokens[0]);
      if (record_.size() == field_count_) AddRecord();
    }
    if (!tokens.empty() && std::ranges::all_of(tokens, IsNumeric)) {
      if (spare_token_count_ == 0) first_spare_line_ = line;
      spare_token_count_ += tokens.size();
    }
  }

  ImportResult Finish(std::string_view file_name) {
    if (!declared_count_) ThrowFileError(file_name, 1, "expected the number of flows");
    if (!HasAllFlows()) {
      ThrowFileError(file_name, count_line_,
                     fmt::format("the file declares {} flows, but has {}", *declared_count_,
                                 result_.flows.size()));
    }
    if (const size_t spare_count = spare_token_count_ / field_count_; spare_count > 0) {
      result_.warnings.push_back(
          fmt::format("{}:{}: ignored {} records after the {} that the file declares", file_name,
                      first_spare_line_, spare_count, *declared_count_));
    }
    return std::move(result_);
  }

 private:
  [[nodiscard]] bool HasAllFlows() const { return result_.flows.size() == declared_count_; }

  // Nothing marks the dialect, and the wrong one would shift every later field. A record may span
  // lines, but not so that it starts in one line that is a field too short or too long.
  void CheckDialect(size_t token_count) const {
    if (token_count != field_count_ - 1 && token_count != field_count_ + 1) return;
    const bool is_other_dialect =
        token_count + field_count_ == kHpccFieldCount + kConweaveFieldCount;
    throw InputError(fmt::format("the record has {} fields, but --format {} has {}{}", token_count,
                                 GetName(format_), field_count_,
                                 !is_other_dialect
                                     ? ""
                                     : (format_ == ImportFormat::kHpcc ? "; try --format conweave"
                                                                       : "; try --format hpcc")));
  }

  void AddRecord() {
    Flow flow;
    flow.source = ParseInteger(record_[0], 0, UINT32_MAX);
    flow.destination = ParseInteger(record_[1], 0, UINT32_MAX);
    for (size_t field = 2; field < field_count_ - 2; ++field) ParseInteger(record_[field]);
    // As ConWeave does, treat a size of 0 as 1.
    flow.size_bytes = std::max<uint64_t>(ParseInteger(record_[field_count_ - 2]), 1);
    flow.start = ParseDuration(record_.back(), UnitRule::kOptional);
    ValidateFlow(flow, topology_);
    result_.flows.AddFlow(flow);
    record_.clear();
  }

  ImportFormat format_;
  size_t field_count_;
  const Topology* topology_;
  ImportResult result_;
  std::optional<size_t> declared_count_;
  size_t count_line_ = 0;
  std::vector<std::string_view> record_;
  size_t spare_token_count_ = 0;
  size_t first_spare_line_ = 0;
};

}  // namespace

ImportResult ImportNs3(std::string_view text, std::string_view file_name, ImportFormat format,
                       const ImportOptions& options) {
  Ns3Parser parser(format, options.topology);
  ParseTokenLines(text, file_name,
                  [&](Tokens tokens, size_t line) { parser.AddLine(tokens, line); });
  return parser.Finish(file_name);
}

}  // namespace suvi

#include "daemon/control/query_messages.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "base/errors.h"
#include "core/config/values.h"
#include "core/wire/query_record.h"
#include "daemon/daemon_interface.h"
#include "daemon/holder/holder_protocol.h"
#include "daemon/io/file_tail.h"
#include "emulation/shared_state.h"

namespace suvi {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

// With all events and counters, the answer stays below kMaxAnswerSize.
constexpr size_t kMaxActionLogSize = 48 << 10;
constexpr size_t kMaxDepth = 8;
// As in a snapshot.
constexpr int64_t kMaxTimeNs = int64_t{1} << 62;

// The library's parser recurses without a limit, and reserves no memory for a stated length.
class DepthLimitedParser : public nlohmann::detail::json_sax_dom_parser<Json> {
 public:
  explicit DepthLimitedParser(Json& result) : json_sax_dom_parser(result) {}

  // NOLINTBEGIN(readability-identifier-naming): the library calls these.
  bool start_object(size_t size) {
    return ++depth_ <= kMaxDepth && json_sax_dom_parser::start_object(size);
  }
  bool start_array(size_t size) {
    return ++depth_ <= kMaxDepth && json_sax_dom_parser::start_array(size);
  }
  bool end_object() {
    --depth_;
    return json_sax_dom_parser::end_object();
  }
  bool end_array() {
    --depth_;
    return json_sax_dom_parser::end_array();
  }
  // NOLINTEND(readability-identifier-naming)

 private:
  size_t depth_ = 0;
};

Json ParseMessage(Bytes bytes) {
  Json message;
  DepthLimitedParser parser(message);
  if (!Json::sax_parse(bytes.begin(), bytes.end(), &parser, Json::input_format_t::msgpack)) {
    throw OperationError(fmt::format("a query's message is nested over {} deep", kMaxDepth));
  }
  return message;
}

// Returns valid UTF-8 without control characters, which a terminal would interpret.
std::string SanitizeText(const Json& value) {
  std::string text = Json::parse(value.dump(-1, ' ', false, Json::error_handler_t::replace));
  std::ranges::replace_if(
      text, [](unsigned char byte) { return byte < ' ' || byte == 0x7f; }, ' ');
  return text;
}

ProcessStatus ReadProcessStatus(const fs::path& directory, const std::string& name) {
  const pid_t pid = FindSwitchPid(directory / (name + kLockExtension));
  if (pid == 0) return {};
  // A switch cannot wait to tell a debugger's pause from a system call. It shows as a stall.
  return {ReadProcessStat(pid).state == 'T' ? SwitchState::kPaused : SwitchState::kRunning, pid};
}

Json ListActionLines(const fs::path& directory) {
  Json lines = Json::array();
  std::istringstream text(ReadFileTail(directory / kActionLogFileName, kMaxActionLogSize));
  for (std::string line; std::getline(text, line) && !text.eof();) {
    // Anything before the last brace is the remainder of a short write.
    const size_t start = line.rfind('{');
    if (start != std::string::npos && line.find("\"target\":", start) != std::string::npos)
      lines.push_back(line.substr(start));
  }
  return lines;
}

Json DescribeSwitch(const Json& question, const fs::path& directory, const std::string& own_name) {
  const std::string name = question.at("switch");
  const fs::path state_path = directory / GetStateFileName(name);
  if (name.find_first_of(std::string("/\0", 2)) != std::string::npos || !fs::exists(state_path)) {
    throw OperationError("its machine does not have it");
  }
  // A process that opened its own lock file would lose the lock.
  const ProcessStatus process = name == own_name ? ProcessStatus{SwitchState::kRunning, getpid()}
                                                 : ReadProcessStatus(directory, name);
  const MemoryMap map = MemoryMap::OpenFile(state_path);
  const TimePoint now = GetMonotonicTime();
  Json report = {
      {"time", {now.time_since_epoch().count(), GetUnixTime().count()}},
      {"process", {process.state, process.pid}},
      {"state",
       Json::binary(SharedState(map.bytes()).FormatSnapshot(now, question.contains("events")))}};
  if (process.state == SwitchState::kDead) {
    report["is_kept_dead"] = fs::exists(directory / (name + kKeptDeadExtension));
    report["last_log_line"] = ReadLastLine(directory / (name + kLogExtension));
  }
  for (size_t index = 0; question.contains("holders") && index < kHolderCount; ++index) {
    if (FindSwitchPid(directory / (GetHolderName(index) + kLockExtension)) == 0)
      report["dead_holders"].push_back(GetHolderName(index));
  }
  if (question.contains("actions")) report["actions"] = ListActionLines(directory);
  return report;
}

Duration ParseTime(const Json& value) {
  return Duration(
      std::clamp<int64_t>(value.is_number_integer() ? value.get<int64_t>() : 0, 0, kMaxTimeNs));
}

std::vector<std::string> ParseTexts(const Json& report, const char* key) {
  std::vector<std::string> texts;
  for (const Json& text : report.value(key, Json::array())) texts.push_back(SanitizeText(text));
  return texts;
}

}  // namespace

std::vector<uint8_t> FormatReportQuestion(const std::string& name, MachineAddress machine,
                                          uint32_t serial, ReportScope scope) {
  Json question = {{"switch", name}, {"machine", machine}, {"serial", serial}};
  if (scope.has_events) question["events"] = true;
  if (scope.has_holders) question["holders"] = true;
  if (scope.has_actions) question["actions"] = true;
  return Json::to_msgpack(question);
}

std::vector<uint8_t> FormatRequestQuestion(const std::string& name, MachineAddress machine,
                                           uint32_t serial, const Json& request) {
  return Json::to_msgpack(
      {{"switch", name}, {"machine", machine}, {"serial", serial}, {"request", request}});
}

std::vector<uint8_t> AnswerQuestion(Bytes question_bytes, const fs::path& directory,
                                    const SwitchConfig& config,
                                    const std::function<Json(const Json&)>& answer_request) try {
  const Json question = ParseMessage(question_bytes);
  if (question.at("machine") != config.endpoint.address) {
    throw OperationError(fmt::format("{} answers from machine {}, which this file does not name",
                                     config.name, FormatIpv4Address(config.endpoint.address)));
  }
  const bool is_request = question.contains("request");
  if (is_request && question.at("switch") != config.name) {
    throw OperationError(config.name + " answers in its place, so the files differ");
  }
  std::vector<uint8_t> answer =
      Json::to_msgpack(is_request ? answer_request(question["request"])
                                  : DescribeSwitch(question, directory, config.name));
  if (answer.size() <= kMaxAnswerSize) return answer;
  throw OperationError(fmt::format("its answer has over {} bytes", kMaxAnswerSize));
} catch (const std::exception& error) {
  return Json::to_msgpack({{"error", error.what()}});
}

Json ParseRequestAnswer(Bytes answer) try {
  Json response = ParseMessage(answer);
  if (response.contains("error")) throw OperationError(SanitizeText(response["error"]));
  return response;
} catch (const Json::exception&) {
  throw OperationError("its answer is malformed");
}

SwitchReport ParseReportAnswer(Bytes answer) try {
  const Json fields = ParseRequestAnswer(answer);
  const Json& state = fields.at("process").at(0);
  const Json& pid = fields.at("process").at(1);
  if (!state.is_number_unsigned() || state >= kEnumNames<SwitchState>.size() ||
      !pid.is_number_unsigned()) {
    throw OperationError("its answer is malformed");
  }
  SwitchReport report{
      .time = {TimePoint(ParseTime(fields.at("time").at(0))), ParseTime(fields.at("time").at(1))},
      .process = {state, pid},
      .is_kept_dead = fields.value("is_kept_dead", false),
      .last_log_line = SanitizeText(fields.value("last_log_line", "")),
      .state = MemoryMap::CreateAnonymous(SharedState::GetSnapshotMemorySize()),
      .dead_holders = ParseTexts(fields, "dead_holders"),
      .action_lines = ParseTexts(fields, "actions")};
  SharedState::ParseSnapshot(fields.at("state").get_binary(), report.state.bytes());
  return report;
} catch (const Json::exception&) {
  throw OperationError("its answer is malformed");
}

}  // namespace suvi

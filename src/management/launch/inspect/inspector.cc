#include "management/launch/inspect/inspector.h"

#include <nlohmann/json.hpp>
#include <numeric>

#include "management/launch/inspect/query_client.h"

namespace suvi {
namespace {

Bytes RequireAnswer(const std::optional<std::vector<uint8_t>>& answer) {
  if (!answer) throw OperationError("no answer has arrived");
  return *answer;
}

}  // namespace

Inspector::Inspector(const std::filesystem::path& run_directory, bool covers_all_machines)
    : Inspector(Fabric::Open(run_directory), covers_all_machines) {}

Inspector::Inspector(Fabric fabric, bool covers_all_machines)
    : fabric_(std::move(fabric)), covers_all_machines_(covers_all_machines) {}

Inspector::~Inspector() = default;

QueryClient& Inspector::GetClient() {
  if (!client_) client_ = std::make_unique<QueryClient>(fabric_);
  return *client_;
}

void Inspector::FetchReports(std::span<const SwitchId> ids, ReportScope scope) {
  if (!covers_all_machines_) return;
  std::vector<Question> questions;
  std::set<MachineAddress> machines;
  for (const SwitchId id : ids) {
    if (fabric_.IsLocal(id)) continue;
    const TopologySwitch& node = fabric_.topology().switches[id];
    const bool is_first = machines.insert(node.endpoint.address).second;
    questions.push_back({id,
                         FormatReportQuestion(node.name, node.endpoint.address, serial_++,
                                              is_first ? scope : ReportScope{scope.has_events}),
                         /*allows_proxy=*/true});
  }
  if (questions.empty()) return;
  const auto answers = GetClient().AskQuestions(questions);
  for (size_t index = 0; index < answers.size(); ++index) {
    const SwitchId id = questions[index].subject;
    try {
      fabric_.SetReport(id, ParseReportAnswer(RequireAnswer(answers[index])));
      unknown_switches_.erase(id);
    } catch (const OperationError& error) {
      fabric_.SetReport(id, std::nullopt);
      unknown_switches_[id] = error.what();
    }
  }
}

void Inspector::FetchAllReports(ReportScope scope) {
  std::vector<SwitchId> ids(fabric_.topology().switches.size());
  std::iota(ids.begin(), ids.end(), 0);
  FetchReports(ids, scope);
}

std::vector<nlohmann::json> Inspector::SendRequests(std::span<const Request> requests) {
  std::vector<nlohmann::json> responses(requests.size());
  std::vector<Question> questions;
  std::vector<size_t> indexes;
  for (size_t index = 0; index < requests.size(); ++index) {
    const auto& [id, request] = requests[index];
    if (fabric_.IsLocal(id) || !covers_all_machines_) {
      responses[index] = fabric_.SendRequest(id, request);
    } else if (!unknown_switches_.contains(id)) {
      const TopologySwitch& node = fabric_.topology().switches[id];
      questions.push_back(
          {id, FormatRequestQuestion(node.name, node.endpoint.address, serial_++, request)});
      indexes.push_back(index);
    }
  }
  if (questions.empty()) return responses;
  const auto answers = GetClient().AskQuestions(questions);
  for (size_t index = 0; index < answers.size(); ++index) {
    try {
      responses[indexes[index]] = ParseRequestAnswer(RequireAnswer(answers[index]));
    } catch (const OperationError& error) {
      unknown_switches_[questions[index].subject] = error.what();
    }
  }
  return responses;
}

}  // namespace suvi

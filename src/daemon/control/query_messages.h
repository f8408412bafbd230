// The questions and answers that query records carry, as MessagePack.
//
// A question is about one switch, its *subject*. Any switch of the subject's machine can describe
// it from the run directory, so a dead or paused switch is reported as a local command would
// report it. Only the subject itself answers a request.
#pragma once

#include <filesystem>
#include <functional>
#include <nlohmann/json_fwd.hpp>

#include "base/memory_map.h"
#include "core/config/switch_config.h"
#include "daemon/io/process_lock.h"

namespace suvi {

struct ReportScope {
  bool has_events = false;
  // The parts that are the same for all switches of the machine.
  bool has_holders = false;
  bool has_actions = false;
};

// Both clocks of a machine at one instant.
struct MachineTime {
  TimePoint monotonic_time;
  Duration unix_time{};
};

struct SwitchReport {
  MachineTime time;
  ProcessStatus process;
  // These two are only for a dead switch.
  bool is_kept_dead = false;
  std::string last_log_line;
  // For a SharedState; see SharedState::ParseSnapshot.
  MemoryMap state;
  std::vector<std::string> dead_holders;
  // The newest lines of the action log that are about a switch.
  std::vector<std::string> action_lines;
};

// A switch answers the same question of one command from its cache, so each needs a new `serial`.
std::vector<uint8_t> FormatReportQuestion(const std::string& name, MachineAddress machine,
                                          uint32_t serial, ReportScope scope);
// `request` is one of daemon_interface.h that changes nothing.
std::vector<uint8_t> FormatRequestQuestion(const std::string& name, MachineAddress machine,
                                           uint32_t serial, const nlohmann::json& request);

// For the switch with `config`. Any error becomes the answer.
std::vector<uint8_t> AnswerQuestion(
    Bytes question, const std::filesystem::path& directory, const SwitchConfig& config,
    const std::function<nlohmann::json(const nlohmann::json&)>& answer_request);

// Both throw OperationError if `answer` is an error or is malformed.
SwitchReport ParseReportAnswer(Bytes answer);
nlohmann::json ParseRequestAnswer(Bytes answer);

}  // namespace suvi

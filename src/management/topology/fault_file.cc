#include "management/topology/fault_file.h"

#include <algorithm>

#include "base/text_file.h"
#include "core/config/values.h"
#include "management/csv/csv.h"
#include "management/topology/name_index.h"

namespace suvi {
namespace {

enum Column : uint8_t { kTime, kAction, kTarget, kValue };
constexpr auto kColumns =
    std::to_array<CsvColumn>({{"at_s", true}, {"action", true}, {"target", true}, {"value"}});

double ParseFaultValue(FaultAction action, std::string_view text) {
  switch (action) {
    case FaultAction::kSetRate:
      return ParseRate(text, UnitRule::kOptional).bits_per_second();
    case FaultAction::kSetDelay:
      return ToSeconds(ParseLinkDelay(text, UnitRule::kOptional));
    case FaultAction::kSetLoss:
      return ParseFraction(text);
    default:
      if (Trim(text).empty()) return 0;
      throw InputError(fmt::format("expected no value, got {}", Quote(text)));
  }
}

// Without `names`, only the form of the target is checked.
Fault ParseFaultFields(FaultAction action, std::string_view target, std::string_view value,
                       const NameIndex* names) {
  Fault fault{.action = action};
  try {
    if (fault.is_link_fault()) {
      SplitLinkName(target);
    } else if (target.find(':') != std::string_view::npos) {
      throw InputError(fmt::format("expected a switch, got the link {}", Quote(target)));
    }
    if (names != nullptr && fault.is_link_fault()) {
      const LinkReference link = names->GetLink(target);
      fault.target = link.from;
      fault.peer = link.to;
    } else if (names != nullptr) {
      fault.target = names->GetSwitch(target);
    }
    fault.value = ParseFaultValue(fault.action, value);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", GetName(fault.action), error.what()));
  }
  return fault;
}

std::vector<Fault> ParseFaultRows(std::string_view text, std::string_view file_name,
                                  const NameIndex* names) {
  std::vector<Fault> faults;
  const auto warning = ParseCsv(text, file_name, kColumns, [&](const CsvRow& row) {
    const auto action = ParseEnum<FaultAction>(row.GetText(kAction), "action");
    faults.push_back(ParseFaultFields(action, row.GetText(kTarget),
                                      row.GetNumberText(kValue, action == FaultAction::kSetRate),
                                      names));
    faults.back().time = row.GetDuration(kTime);
  });
  if (warning) PrintWarning(*warning);
  std::stable_sort(faults.begin(), faults.end(),
                   [](const Fault& left, const Fault& right) { return left.time < right.time; });
  return faults;
}

}  // namespace

Fault ParseFault(std::string_view action, std::string_view target, std::string_view value,
                 const Topology& topology) {
  const NameIndex names(topology);
  return ParseFaultFields(ParseEnum<FaultAction>(action, "action"), target, value, &names);
}

std::vector<Fault> LoadFaults(const std::filesystem::path& path, const Topology& topology) {
  return ParseFaults(ReadTextFile(path), path.string(), topology);
}

std::vector<Fault> ParseFaults(std::string_view text, std::string_view file_name,
                               const Topology& topology) {
  const NameIndex names(topology);
  return ParseFaultRows(text, file_name, &names);
}

size_t ValidateFaultSyntax(std::string_view text, std::string_view file_name) {
  return ParseFaultRows(text, file_name, nullptr).size();
}

std::string FormatFaultTarget(const Fault& fault, const Topology& topology) {
  return fault.is_link_fault() ? FormatLinkName(topology, fault.target, fault.peer)
                               : topology.switches[fault.target].name;
}

std::string FormatFaultValue(const Fault& fault) {
  switch (fault.action) {
    case FaultAction::kSetRate:
      return FormatRate(Rate::FromBitsPerSecond(fault.value));
    case FaultAction::kSetDelay:
      return FormatDuration(FromSeconds(fault.value));
    case FaultAction::kSetLoss:
      return fmt::to_string(fault.value);
    default:
      return "";
  }
}

std::string FormatFaultFile(std::span<const Fault> faults, const Topology& topology) {
  std::string text = "at_s,action,target,value\n";
  for (const Fault& fault : faults) {
    text += fmt::format("{},{},{},{}\n", ToSeconds(fault.time), GetName(fault.action),
                        FormatFaultTarget(fault, topology), FormatFaultValue(fault));
  }
  return text;
}

}  // namespace suvi

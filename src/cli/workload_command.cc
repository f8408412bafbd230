#include <iostream>

#include "base/text_file.h"
#include "cli/command.h"
#include "cli/options.h"
#include "lab/workload/flow_file.h"
#include "lab/workload/generators.h"
#include "management/topology/topology_file.h"

namespace suvi {
namespace {

// `text` is the name of a built-in distribution, or else the path of a CDF file.
SizeDistribution LoadDistribution(const std::string& text) {
  const std::vector<std::string_view> names = SizeDistribution::ListBuiltInNames();
  const bool is_file = text.find_first_of("./") != std::string::npos ||
                       (std::ranges::count(names, text) == 0 && std::filesystem::exists(text));
  return is_file ? SizeDistribution::Parse(ReadTextFile(text), text)
                 : SizeDistribution::GetBuiltIn(text);
}

class WorkloadCommand : public Command {
 public:
  explicit WorkloadCommand(CLI::App& app) {
    const auto parse = [](std::string_view text) {
      return ParseEnum<WorkloadKind>(text, "workload");
    };
    AddParsedOption(app, "NAME", kind_, parse,
                    fmt::format("{}", fmt::join(kEnumNames<WorkloadKind>, ", ")))
        ->required();
    app.add_option("--topology", topology_path_, "Topology file")->required();
    AddFractionOption(app, "--load", options_.load,
                      "Utilization of the busiest host link or fabric tier under perfect balance");
    AddDurationOption(app, "--duration", options_.duration, "Length (default: 5s; swing: 12s)");
    AddIntegerOption(app, "--seed", options_.seed, 0, UINT64_MAX, "Random seed (default: 1)");
    AddIntegerOption(app, "--packet-bytes", options_.packet_bytes, 1,
                     kMaxHostMtu - kPacketHeaderBytes, "Payload of each packet (default: 1400)");
    AddStepOptions(app);
    AddScheduleOptions(app);
  }

  ExitStatus Run() override {
    for (const auto& [option, kinds] : restrictions_) {
      if (option->count() > 0 && std::ranges::count(kinds, kind_) == 0) {
        throw InputError(fmt::format("{} does not apply to the workload {}", option->get_name(),
                                     GetName(kind_)));
      }
    }
    if (options_.skew > kMaxSkew) throw InputError("--skew must be at most 3");
    if (distribution_) options_.distribution = LoadDistribution(*distribution_);
    WriteFlowFile(GenerateWorkload(kind_, LoadTopology(topology_path_), options_), std::cout);
    return ExitStatus::kSuccess;
  }

 private:
  using enum WorkloadKind;
  using Kinds = std::vector<WorkloadKind>;
  // Above it, drawing four different racks takes many attempts.
  static constexpr double kMaxSkew = 3;

  // Lists `option` under the workloads that it applies to, and refuses it for the others.
  void Restrict(const Kinds& kinds, CLI::Option* option) {
    std::vector<std::string_view> names(kinds.size());
    std::ranges::transform(kinds, names.begin(), GetName<WorkloadKind>);
    option->group(fmt::format("For {}", fmt::join(names, ", ")));
    restrictions_.emplace_back(option, kinds);
  }

  void AddStepOptions(CLI::App& app) {
    const Kinds stepped = {kPermutation, kAllReduce, kAllToAll, kIncast};
    Restrict(stepped, AddSizeOption(app, "--size", options_.size_bytes,
                                    "Size of each flow (default: what fills --duration)")
                          ->excludes("--duration"));
    Restrict(stepped, AddIntegerOption(app, "--steps", options_.step_count, 1, kMaxFlowCount,
                                       "Number of dependent steps"));
    Restrict({kAllReduce, kAllToAll},
             AddIntegerOption(app, "--group-size", options_.group_size, 2, kMaxGroupSize,
                              "Hosts in each group (default: 128)"));
    Restrict({kIncast}, AddIntegerOption(app, "--senders", options_.sender_count, 1, UINT32_MAX,
                                         "Number of senders (default: all other hosts)"));
    Restrict({kStorage},
             app.add_option("--distribution", distribution_,
                            fmt::format("Write sizes: {} or a CDF file",
                                        fmt::join(SizeDistribution::ListBuiltInNames(), ", "))));
    Restrict({kStorage}, AddParsedOption(app, "--skew", options_.skew, ParseNumber,
                                         "Zipf exponent of the racks' weights (default: 0.5)"));
  }

  void AddScheduleOptions(CLI::App& app) {
    Restrict({kPermutation, kUniform, kStep, kSwing, kBursts, kMixed},
             app.add_flag("--inter-pod", options_.is_inter_pod, "Make every flow leave its pod"));
    Restrict(
        {kUniform, kSwing, kBursts, kMixed},
        AddDurationOption(app, "--period", options_.period, "Time until the next permutation"));
    const Kinds paced = {kUniform, kStep, kSwing};
    Restrict(paced, AddIntegerOption(app, "--flows-per-host", options_.flows_per_host, 1, 10'000,
                                     "Concurrent flows that share a host's load (default: 1)"));
    CLI::Option* open_flows =
        AddIntegerOption(app, "--open-flows", options_.open_flow_count, 0, kMaxFlowCount,
                         "Additional slow flows that are all open at half the duration");
    Restrict(paced, open_flows);
    Restrict(paced, AddIntegerOption(app, "--burst-packets", options_.burst_packets, 1, UINT16_MAX,
                                     "Packets that an open flow sends back to back (default: 1)")
                        ->needs(open_flows));
    Restrict({kStep, kSwing}, AddFractionOption(app, "--low-load", options_.low_load,
                                                "Load between the peaks (default: 0.2)"));
    CLI::Option* plateau = AddDurationOption(app, "--plateau", options_.plateau_duration,
                                             "Length of a steady phase at the end");
    Restrict({kSwing}, plateau);
    Restrict({kSwing}, AddFractionOption(app, "--plateau-load", options_.plateau_load,
                                         "Load of that phase (default: 0.6)")
                           ->needs(plateau));
  }

  WorkloadKind kind_ = kPermutation;
  std::filesystem::path topology_path_;
  std::optional<std::string> distribution_;
  WorkloadOptions options_;
  std::vector<std::pair<const CLI::Option*, Kinds>> restrictions_;
};

const CommandRegistration<WorkloadCommand> kRegistration(CommandGroup::kFiles, "workload",
                                                         "Print a generated flow file");

}  // namespace
}  // namespace suvi

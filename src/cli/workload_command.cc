#include <sys/stat.h>
#include <unistd.h>

#include <iostream>
#include <set>

#include "base/text_file.h"
#include "cli/command.h"
#include "cli/options.h"
#include "cli/progress.h"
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

// Returns the distinct kinds of a list with commas, in ascending order.
std::vector<WorkloadKind> ParseBesideKinds(const std::string& text) {
  std::set<WorkloadKind> kinds;
  for (const std::string& name : CLI::detail::split(text, ',')) {
    const auto& names = kEnumNames<WorkloadKind>;
    const auto* entry = std::find(names.begin() + static_cast<size_t>(WorkloadKind::kCheckpoint),
                                  names.end(), ToLower(Trim(name)));
    if (entry == names.end()) {
      throw InputError(fmt::format("expected checkpoint, rebuild or rpc, got {}", Quote(name)));
    }
    kinds.insert(static_cast<WorkloadKind>(entry - names.begin()));
  }
  return {kinds.begin(), kinds.end()};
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
    AddParsedOption(app, "--dscp", options_.dscp, ParseDscp,
                    "DSCP of all flows (default: training AF41, checkpoint AF11, rebuild CS1, rpc "
                    "CS5, others 0)");
    AddStepOptions(app);
    AddTrainingOptions(app);
    AddScheduleOptions(app);
  }

  ExitStatus Run() override {
    for (const auto& [option, kinds] : restrictions_) {
      if (option->count() > 0 && std::ranges::count(kinds, kind_) == 0) {
        throw InputError(fmt::format("{} does not apply to the workload {}", option->get_name(),
                                     GetName(kind_)));
      }
    }
    if (kind_ == kTraining && options_.load && options_.training.beside.empty()) {
      throw InputError("--load does not apply to the workload training without --beside");
    }
    if (options_.skew > kMaxSkew) throw InputError("--skew must be at most 3");
    if (distribution_) options_.distribution = LoadDistribution(*distribution_);
    std::optional<ActivityReporter> activity(std::in_place, "generating the flows");
    const FlowTable flows = GenerateWorkload(kind_, LoadTopology(topology_path_), options_);
    // A pager or a terminal would show the reports among the rows.
    if (struct stat status = {}; fstat(STDOUT_FILENO, &status) != 0 || !S_ISREG(status.st_mode)) {
      activity.reset();
    }
    WriteFlowFile(flows, std::cout);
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
    const Kinds stepped = {kPermutation, kAllReduce, kAllToAll, kIncast, kTraining};
    Restrict(
        stepped,
        AddSizeOption(
            app, "--size", options_.size_bytes,
            "Size of each flow, or of a microbatch's activations (default: what fills --duration)")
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
    Restrict({kStorage, kUniform, kStep, kSwing, kTraining, kCheckpoint, kRebuild, kRpc},
             AddParsedOption(app, "--skew", options_.skew, ParseNumber,
                             "Zipf exponent of the racks' and experts' weights (default: 0.5, or 0 "
                             "for uniform, step and swing)"));
  }

  void AddTrainingOptions(CLI::App& app) {
    constexpr uint32_t kMaxCount = 65'536;
    TrainingOptions& training = options_.training;
    const Kinds kinds = {kTraining};
    const auto add_count = [&](const std::string& name, auto& value, uint32_t maximum,
                               const std::string& description) {
      Restrict(kinds, AddIntegerOption(app, name, value, 1, maximum, description));
    };
    add_count("--tp", training.tensor_count, kMaxGroupSize,
              "Tensor parallelism (default: the ports of a server)");
    add_count("--pp", training.stage_count, kMaxCount, "Pipeline stages (default: 1)");
    add_count("--dp", training.data_count, kMaxCount,
              "Data parallelism (default: what fills the hosts)");
    add_count("--ep", training.expert_count, kMaxGroupSize,
              "Expert parallelism, a divisor of --dp (default: 1)");
    add_count("--microbatches", training.microbatch_count, kMaxCount,
              "In each step (default: --pp)");
    add_count("--layers", training.layer_count, kMaxCount, "Of each stage (default: 1)");
    Restrict({kTraining}, AddSizeOption(app, "--gradient-size", training.gradient_bytes,
                                        "Of each rank (default: twice a step's activations)"));
    Restrict({kTraining}, AddDurationOption(app, "--compute", training.forward_time,
                                            "Forward pass of a microbatch on one stage (default: a "
                                            "third of its activations' transfer time)"));
    Restrict({kTraining},
             AddParsedOption(app, "--beside", training.beside, ParseBesideKinds,
                             "Traffic on the job's hosts: any of checkpoint,rebuild,rpc"));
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

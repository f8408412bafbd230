#include <algorithm>

#include "cli/command.h"
#include "cli/options.h"
#include "management/topology/machine_changes.h"
#include "management/topology/placement.h"
#include "management/topology/placement_search.h"
#include "management/topology/resolve.h"
#include "management/topology/servers.h"
#include "management/topology/topology_file.h"

namespace suvi {
namespace {

struct CountOption {
  const char* name;
  uint32_t ClosShape::*member;
  size_t minimum;
  size_t maximum;
  const char* description;
};

constexpr auto kCountOptions = std::to_array<CountOption>({
    {"--pods", &ClosShape::pods, 1, kMaxLinksPerSwitch, "Pods"},
    {"--tors-per-pod", &ClosShape::tors_per_pod, 1, kMaxLinksPerSwitch, "Racks in each pod"},
    {"--aggs-per-pod", &ClosShape::aggs_per_pod, 1, kMaxLinksPerSwitch,
     "Aggregation switches in each pod, and so planes"},
    {"--spines-per-plane", &ClosShape::spines_per_plane, 0, kMaxLinksPerSwitch,
     "Spines in each plane"},
    {"--hosts-per-rack", &ClosShape::hosts_per_rack, 1, kMaxHostsPerRack, "Hosts in each rack"},
});

void WarnOfSeparatingMachine(const Topology& topology) {
  const std::vector<MachineAddress> machines = ListSeparatingMachines(topology);
  if (machines.empty()) return;
  PrintWarning(fmt::format(
      "the failure of machine {} would separate racks of the other machines; choose more "
      "--aggs-per-pod or --spines-per-plane",
      FormatIpv4Address(machines.front())));
}

// Calls `change` with each of `values`, and names `option` in its errors.
void ApplyMachineOption(std::string_view option, const std::vector<std::string>& values,
                        const std::function<void(std::string_view)>& change) try {
  for (const std::string& value : values) change(value);
} catch (const InputError& error) {
  throw InputError(fmt::format("{}: {}", option, error.what()));
}

class GenerateCommand : public Command {
 public:
  explicit GenerateCommand(CLI::App& app) {
    AddParsedOption(app, "--preset", preset_, GetPreset, "A shape, which other options modify")
        ->type_name("small|medium|reference|large");
    for (size_t index = 0; index < kCountOptions.size(); ++index) {
      const CountOption& option = kCountOptions[index];
      AddIntegerOption(app, option.name, counts_[index], option.minimum, option.maximum,
                       option.description);
    }
    AddIntegerOption(app, "--rails", rail_count_, 1, kMaxRailCount,
                     "Ports of each server, on as many ToRs of its pod (default: 1)");
    AddRateOption(app, "--link-rate", link_rate_, "Between ToRs and aggregation switches");
    AddRateOption(app, "--spine-link-rate", spine_link_rate_, "Default: non-blocking");
    AddRateOption(app, "--host-link-rate", host_link_rate_, "Default: the link rate");
    AddParsedOption(
        app, "--link-delay", link_delay_,
        [](std::string_view text) { return ParseLinkDelay(text); }, "Default: 100us")
        ->type_name("TIME");
    AddIntegerOption(app, "--base-port", file_.base_port, 1, UINT16_MAX,
                     "First UDP port on each machine (default: 11000)");
    AddParsedOption(app, "--network", file_.network, ParseIpv4Network,
                    "Addresses of the hosts (default: 198.18.0.0/15)")
        ->type_name("ADDRESS/LENGTH");
    AddParsedOption(app, "--network6", file_.network6, ParseNetwork6,
                    "IPv6 addresses of the hosts, such as fd00:5::/48 (default: none)")
        ->type_name("ADDRESS/LENGTH");
    app.add_option("--machines", machines_, "Place the switches on these machines")
        ->delimiter(',')
        ->type_name("ADDRESS,...");
    AddIntegerOption(app, "--cores-per-machine", cores_per_machine_, 1, 4096,
                     "Choose the placement, probe_period and batch_interval for this many cores "
                     "(default with several machines: 4)");
    app.add_option("--key-file", file_.key_file,
                   "Secret that authenticates links, relative to the topology file, or none "
                   "(default off loopback: suvi.key)")
        ->type_name("PATH");
    AddSetOption(app, assignments_);
    app.add_flag("--explicit", is_explicit_, "List every switch and link, for editing");
    AddChangeOptions(app);
  }

  ExitStatus Run() override {
    if (!source_path_.empty()) return PrintNextFile();
    file_.shape = GetShape();
    for (const std::string& machine : machines_) {
      try {
        file_.machines.push_back(ParseMachineAddress(machine));
      } catch (const InputError& error) {
        throw InputError(fmt::format("--machines: {}", error.what()));
      }
    }
    ApplySetOption(file_.settings, assignments_);
    ChoosePlacement();
    Topology topology = BuildTopology();
    if (!IsOnLoopback(topology) && file_.key_file.empty()) file_.key_file = kDefaultKeyFile;
    // A machine that is added later must have the same probe_period.
    if (cores_per_machine_ || ListMachines(topology).size() > 1 || !IsOnLoopback(topology)) {
      file_.settings = topology.settings =
          ResolveIntervals(topology, cores_per_machine_.value_or(kAssumedCoresPerMachine));
    }
    WarnOfSeparatingMachine(topology);
    topology.key_files.clear();
    if (!file_.key_file.empty()) topology.key_files = {file_.key_file};
    fmt::print("{}", is_explicit_ ? FormatTopology(topology) : FormatClosFile(file_));
    return ExitStatus::kSuccess;
  }

 private:
  // They exclude all options before them.
  void AddChangeOptions(CLI::App& app) {
    const std::vector<CLI::Option*> shape_options = app.get_options();
    CLI::Option* source =
        app.add_option("--from", source_path_, "Print this file with other machines")
            ->type_name("FILE");
    for (CLI::Option* option : shape_options) {
      if (option != app.get_help_ptr()) source->excludes(option);
    }
    const auto add_option = [&](const char* name, std::vector<std::string>& values,
                                const char* type_name, const char* description) {
      app.add_option(name, values, description)
          ->delimiter(',')
          ->type_name(type_name)
          ->needs(source);
    };
    add_option("--replace-machine", replaced_machines_, "OLD=NEW,...",
               "Move all switches of OLD to NEW");
    add_option("--add-machine", added_machines_, "ADDRESS,...", "Give it switches without hosts");
    add_option("--remove-machine", removed_machines_, "ADDRESS,...",
               "Move its switches to the other machines");
  }

  ExitStatus PrintNextFile() const {
    const Topology source = LoadTopology(source_path_);
    Topology topology = source;
    // `auto` follows the placement, but a new machine must agree with the running ones.
    if (ListMachines(source).size() > 1)
      topology.settings.probe_period =
          ResolveSettings(source, kAssumedCoresPerMachine).probe_period;
    if (topology.generation == UINT32_MAX)
      throw InputError("no generation follows that of the file");
    if (topology.generation != 0) ++topology.generation;
    ApplyMachineOption("--replace-machine", replaced_machines_, [&](std::string_view text) {
      const size_t separator = text.find('=');
      if (separator == std::string_view::npos)
        throw InputError(fmt::format("expected OLD=NEW, got {}", Quote(text)));
      ReplaceMachine(topology, ParseMachineAddress(text.substr(0, separator)),
                     ParseMachineAddress(text.substr(separator + 1)));
    });
    ApplyMachineOption("--add-machine", added_machines_, [&](std::string_view text) {
      AddMachine(topology, ParseMachineAddress(text));
    });
    std::vector<MachineAddress> removed_addresses;
    ApplyMachineOption("--remove-machine", removed_machines_, [&](std::string_view text) {
      removed_addresses.push_back(ParseMachineAddress(text));
    });
    try {
      RemoveMachines(topology, removed_addresses);
    } catch (const InputError& error) {
      throw InputError(fmt::format("--remove-machine: {}", error.what()));
    }
    const std::string text = FormatPortableTopology(topology);
    // Two TAP devices of one name may have come together.
    ParseTopology(text, "the next file");
    WarnOfSeparatingMachine(topology);
    fmt::print("{}", text);
    return ExitStatus::kSuccess;
  }

  [[nodiscard]] ClosShape GetShape() const {
    ClosShape shape = preset_.value_or(ClosShape());
    std::vector<std::string_view> missing_options;
    for (size_t index = 0; index < kCountOptions.size(); ++index) {
      uint32_t& count = shape.*kCountOptions[index].member;
      count = counts_[index].value_or(count);
      if (!counts_[index]) missing_options.emplace_back(kCountOptions[index].name);
    }
    if (!link_rate_) missing_options.emplace_back("--link-rate");
    if (!preset_ && !missing_options.empty()) {
      throw InputError(fmt::format("generate needs --preset small|medium|reference|large, or {}",
                                   fmt::join(missing_options, ", ")));
    }
    shape.link_rate = link_rate_.value_or(shape.link_rate);
    shape.spine_link_rate = spine_link_rate_;
    shape.host_link_rate = host_link_rate_;
    shape.link_delay = link_delay_;
    shape.rails = rail_count_;
    return shape;
  }

  // The file names each machine's switches, so that they stay there with any later version.
  void ChoosePlacement() {
    if (file_.machines.size() < 2) return;
    Topology topology = BuildTopology();
    BalancePlacement(topology, cores_per_machine_.value_or(kAssumedCoresPerMachine));
    for (const TopologySwitch& entry : topology.switches) {
      file_.switches_by_machine[entry.endpoint.address].push_back(entry.name);
    }
  }

  // Reads the file back, so that nothing is printed that `suvi up` would refuse.
  [[nodiscard]] Topology BuildTopology() const {
    constexpr std::string_view kFileName = "generated";
    try {
      return ParseTopology(FormatClosFile(file_), kFileName);
    } catch (const InputError& error) {
      // The "<file>:<line>: " prefix refers to text that the user never sees.
      const std::string message = error.what();
      throw InputError(message.substr(message.find(": ") + 2));
    }
  }

  std::filesystem::path source_path_;
  std::vector<std::string> replaced_machines_;
  std::vector<std::string> added_machines_;
  std::vector<std::string> removed_machines_;
  ClosFile file_;
  std::optional<ClosShape> preset_;
  std::array<std::optional<uint32_t>, kCountOptions.size()> counts_;
  uint32_t rail_count_ = 1;
  std::optional<Rate> link_rate_;
  std::optional<Rate> spine_link_rate_;
  std::optional<Rate> host_link_rate_;
  Duration link_delay_ = kDefaultLinkDelay;
  std::vector<std::string> machines_;
  std::optional<double> cores_per_machine_;
  std::vector<std::string> assignments_;
  bool is_explicit_ = false;
};

const CommandRegistration<GenerateCommand> kRegistration(
    CommandGroup::kFiles, "generate",
    "Print the topology file of a Clos fabric, or the next one of any");

}  // namespace
}  // namespace suvi

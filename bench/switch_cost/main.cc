// Measures real switch processes beside socket-only bounds. See docs/performance.md.
#include <CLI/CLI.hpp>
#include <cstdio>

#include "bench_support.h"
#include "core/config/settings_table.h"
#include "core/config/values.h"
#include "fabric_cpu_bench.h"
#include "forwarding_bench.h"
#include "link_bench.h"
#include "management/topology/clos.h"
#include "management/topology/placement.h"
#include "sealing_bench.h"

namespace suvi {
namespace {

int RunBench(int argument_count, char** arguments) {
  CLI::App app("Measures real switch processes beside socket-only bounds");
  app.require_subcommand(1)->fallthrough()->option_defaults()->always_capture_default();
  std::string duration_text = "2s";
  std::vector<std::string> assignments;
  uint16_t base_port = kDefaultBasePort;
  app.add_option("--duration", duration_text, "Length of each measurement");
  app.add_option("--set", assignments, "A setting, as KEY=VALUE")->allow_extra_args(false);
  app.add_option("--base-port", base_port, "First UDP port");

  ForwardingOptions forwarding;
  CLI::App* forwarding_command = app.add_subcommand("forwarding", "One switch on one core");
  forwarding_command->add_option("--role", forwarding.roles)
      ->check(CLI::IsMember(forwarding.roles));
  forwarding_command->add_option("--payload", forwarding.payload_sizes)->check(CLI::Range(4, 1472));
  forwarding_command->add_option("--underlay-mtu", forwarding.underlay_mtus)
      ->check(CLI::Range(576, 65535));
  forwarding_command->add_option("--flows", forwarding.flow_count)->check(CLI::Range(8, 1 << 24));

  FabricCpuOptions fabric;
  std::string preset = "small";
  std::optional<uint32_t> pod_count;
  CLI::App* fabric_command = app.add_subcommand("fabric", "The CPU of all switches of a preset");
  fabric_command->add_option("--preset", preset);
  fabric_command->add_option("--pods", pod_count, "Run a slice with this many pods")
      ->check(CLI::Range(2, 64));
  fabric_command->add_option("--load", fabric.loads)->check(CLI::Range(0.0, 1.0));
  fabric_command->add_option("--flows-per-host", fabric.flows_per_host)
      ->check(CLI::Range(1, 1 << 24));
  app.add_subcommand("link", "The rate and delay of emulated links");
  const CLI::App* sealing_command = app.add_subcommand("sealing", "The CPU cost of sealing a link");
  CLI11_PARSE(app, argument_count, arguments);

  InstallInterruptHandlers();
  const Duration duration = ParseDuration(duration_text);
  Settings settings;
  for (const std::string& assignment : assignments) ApplySetting(settings, assignment);
  if (forwarding_command->parsed()) {
    forwarding.duration = duration;
    forwarding.base_port = base_port;
    forwarding.settings = settings;
    RunForwardingBench(forwarding);
  } else if (fabric_command->parsed()) {
    fabric.duration = duration;
    ClosShape shape = GetPreset(preset);
    shape.pods = pod_count.value_or(shape.pods);
    fabric.topology = BuildClos(shape);
    fabric.topology.settings = settings;
    PlaceSwitches(fabric.topology, {&kLoopbackAddress, 1}, base_port);
    RunFabricCpuBench(fabric);
  } else if (sealing_command->parsed()) {
    RunSealingBench(duration, base_port, settings);
  } else {
    RunLinkBench(duration, base_port, settings);
  }
  return 0;
}

}  // namespace
}  // namespace suvi

int main(int argument_count, char** arguments) {
  try {
    return suvi::RunBench(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "switch-bench: %s\n", error.what());
    return 3;
  }
}

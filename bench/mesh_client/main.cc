// Paced hosts that share no protocol code with the switch or with `suvi run`. The program reads a
// plan from standard input, and prints each thread's record; bench/mesh_traffic.py is its caller.
#include <arpa/inet.h>

#include <future>
#include <iostream>
#include <nlohmann/json.hpp>

#include "base/system_time.h"
#include "mesh_worker.h"

namespace suvi {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GroupRecord, expected_count, received_count, misordered_count,
                                   delay_counts, bin_packet_counts, bin_max_delays_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WorkerRecord, groups, damaged_count, max_poll_interval_s,
                                   disconnect_count)

namespace {

in_addr ParseAddress(const std::string& text) { return {inet_addr(text.c_str())}; }

MeshPlan ParsePlan(const nlohmann::json& input) {
  MeshPlan plan{
      .start_time = GetMonotonicTime() + FromSeconds(input.at("start_unix_s")) - GetUnixTime(),
      .poll_interval = FromSeconds(input.at("poll_interval_s")),
      .idle_timeout_s = input.at("idle_timeout_s"),
      .bin_s = input.at("bin_s"),
      .payload_size = input.at("payload_size")};
  for (const nlohmann::json& flow : input.at("flows")) {
    plan.flows.push_back({flow.at(0), flow.at(1), ParseAddress(flow.at(2)), flow.at(3), flow.at(4),
                          flow.at(5), flow.at(6)});
  }
  return plan;
}

nlohmann::json RunPlan(const nlohmann::json& input) {
  const MeshPlan plan = ParsePlan(input);
  std::vector<MeshPorts> worker_ports(input.at("thread_count").get<size_t>());
  for (const nlohmann::json& host : input.at("hosts")) {
    const uint32_t index = host.at("index");
    worker_ports[index % worker_ports.size()][index] =
        host.contains("namespace_path")
            ? OpenNamespacePort(host.at("namespace_path"))
            : OpenStreamPort(host.at("socket"), ParseAddress(host.at("ip")),
                             host.at("gateway_mac"));
  }
  std::vector<std::future<WorkerRecord>> workers;
  for (const MeshPorts& ports : worker_ports) {
    workers.push_back(std::async(std::launch::async, [&] { return RunMeshWorker(plan, ports); }));
  }
  nlohmann::json records;
  for (std::future<WorkerRecord>& worker : workers) records.push_back(worker.get());
  return records;
}

}  // namespace
}  // namespace suvi

int main() try {
  std::cout << suvi::RunPlan(nlohmann::json::parse(stdin)) << '\n';
} catch (const std::exception& error) {
  std::cerr << "mesh-client: " << error.what() << '\n';
  return 1;
}

#pragma once

#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>

#include "management/launch/fabric.h"

namespace suvi {

class QueryClient;

// What the commands that only read see: this machine or, with `--all`, the whole fabric. It gives
// its Fabric the reports of the other machines' switches, so one code reads both kinds.
class Inspector {
 public:
  using Request = std::pair<SwitchId, nlohmann::json>;

  Inspector(const std::filesystem::path& run_directory, bool covers_all_machines);
  Inspector(Fabric fabric, bool covers_all_machines);
  Inspector(const Inspector&) = delete;
  Inspector& operator=(const Inspector&) = delete;
  ~Inspector();

  [[nodiscard]] const Fabric& fabric() const { return fabric_; }
  [[nodiscard]] bool covers_all_machines() const { return covers_all_machines_; }
  // Why the latest question about each of these switches got no answer.
  [[nodiscard]] const std::map<SwitchId, std::string>& unknown_switches() const {
    return unknown_switches_;
  }

  // Replaces the reports of the remote switches among `ids`, or of all. One switch of each machine
  // gets the machine's parts of `scope`. Without covers_all_machines(), they do nothing.
  void FetchReports(std::span<const SwitchId> ids, ReportScope scope = {});
  void FetchAllReports(ReportScope scope = {});
  // Returns the responses to requests that change nothing; null for a remote switch that has become
  // unknown. A local switch is as in Fabric::SendRequest.
  std::vector<nlohmann::json> SendRequests(std::span<const Request> requests);

 private:
  QueryClient& GetClient();

  Fabric fabric_;
  bool covers_all_machines_;
  std::unique_ptr<QueryClient> client_;
  uint32_t serial_ = 0;
  std::map<SwitchId, std::string> unknown_switches_;
};

}  // namespace suvi

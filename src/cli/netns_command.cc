// `suvi netns`: network namespaces as hosts.
#include "cli/command.h"
#include "cli/json_table.h"
#include "cli/options.h"
#include "management/launch/host_namespace.h"
#include "management/topology/name_index.h"

namespace suvi {
namespace {

class NetnsCommand : public Command {
 public:
  explicit NetnsCommand(CLI::App& app)
      : add_(app.add_subcommand("add", "Create a namespace attached to each host's port")),
        delete_(app.add_subcommand("delete", "Delete namespaces; their ports take streams again")),
        exec_(app.add_subcommand("exec", "Run a program in a host's namespace")),
        list_(app.add_subcommand("list", "List the hosts that have a namespace")) {
    app.require_subcommand(1);
    for (CLI::App* action : {add_, delete_, exec_, list_}) {
      AddRunDirectoryOption(*action, run_directory_);
    }
    for (CLI::App* action : {add_, delete_}) {
      action->add_option("HOST", host_names_, "Host index, IPv4 address or name")->required();
    }
    add_->add_option("--name", options_.name, "Name of the namespace, for one host");
    add_->add_option("--attach", options_.attached_namespace,
                     "Use an existing namespace, for one host: its name, process ID or file");
    AddJsonFlag(*add_, is_json_);
    AddJsonFlag(*list_, is_json_);
    exec_->positionals_at_end();
    exec_->add_option("HOST", exec_host_name_, "Host index, IPv4 address or name")->required();
    exec_->add_option("PROGRAM", program_arguments_, "The program and its arguments")->required();
  }

  ExitStatus Run() override {
    const Fabric fabric = Fabric::Open(run_directory_);
    const NameIndex names(fabric.topology());
    std::vector<HostIndex> hosts;
    for (const std::string& name : host_names_) hosts.push_back(names.GetHost(name));

    if (add_->parsed()) {
      if ((options_.name || options_.attached_namespace) && hosts.size() > 1) {
        throw InputError("--name and --attach take exactly one HOST");
      }
      for (const HostIndex host : hosts) AddHostNamespace(fabric, host, options_);
      PrintNamespaces(fabric, hosts);
    } else if (delete_->parsed()) {
      for (const HostIndex host : hosts) DeleteHostNamespace(fabric, host);
    } else if (exec_->parsed()) {
      if (program_arguments_.size() > 1 && program_arguments_[0] == "--") {
        program_arguments_.erase(program_arguments_.begin());
      }
      ExecuteInHostNamespace(fabric, names.GetHost(exec_host_name_), program_arguments_,
                             GetInheritedUmask());
    } else {
      for (HostIndex host = 0; host < fabric.topology().addresses.host_count(); ++host) {
        if (FindHostNamespace(fabric, host)) hosts.push_back(host);
      }
      PrintNamespaces(fabric, hosts);
    }
    return ExitStatus::kSuccess;
  }

 private:
  void PrintNamespaces(const Fabric& fabric, const std::vector<HostIndex>& hosts) const {
    const Topology& topology = fabric.topology();
    OrderedJson rows = OrderedJson::array();
    for (const HostIndex host : hosts) {
      const Ipv4Address address =
          topology.addresses.GetHostAddress(GetHostLocation(topology, host));
      rows.push_back({{"host", host},
                      {"name", GetHostName(topology, host)},
                      {"ip", FormatIpv4Address(address)},
                      {"namespace", FindHostNamespace(fabric, host).value()},
                      {"is_connected", fabric.IsHostConnected(host)}});
    }
    PrintRows("namespaces", rows, is_json_);
  }

  CLI::App* add_;
  CLI::App* delete_;
  CLI::App* exec_;
  CLI::App* list_;
  std::filesystem::path run_directory_;
  std::vector<std::string> host_names_;
  NamespaceOptions options_;
  std::string exec_host_name_;
  std::vector<std::string> program_arguments_;
  bool is_json_ = false;
};

const CommandRegistration<NetnsCommand> kRegistration(
    CommandGroup::kHosts, "netns", "Attach network namespaces as hosts, and run programs in them");

}  // namespace
}  // namespace suvi

// `suvi netns`: network namespaces as hosts.
#include "cli/command.h"
#include "cli/json_table.h"
#include "cli/options.h"
#include "management/launch/host_namespace.h"
#include "management/topology/name_index.h"
#include "management/topology/servers.h"

namespace suvi {
namespace {

// A host is like a server with one port.
Server ResolveTarget(const Topology& topology, const std::string& name) {
  if (const Server* server = FindServer(topology, name)) return *server;
  const HostIndex host = NameIndex(topology).GetHost(name);
  return {GetHostName(topology, host), {host}};
}

// Returns the hosts of `target` that have a namespace, or else the first, whose use is an error.
std::vector<HostIndex> ListAttachedHosts(const Fabric& fabric, const Server& target) {
  std::vector<HostIndex> hosts = target.hosts;
  std::erase_if(hosts, [&](HostIndex host) {
    return !FindHostNamespace(fabric, host) && !HasHiddenTapRecord(fabric.directory(), host);
  });
  return hosts.empty() ? std::vector{target.hosts.front()} : hosts;
}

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
      action->add_option("HOST", host_names_, "Host index, IPv4 address or name; or a server")
          ->required();
    }
    add_->add_option("--name", options_.name, "Name of the namespace, for one HOST");
    add_->add_option("--attach", options_.attached_namespace,
                     "Use an existing namespace: its name, process ID or file");
    AddJsonFlag(*add_, is_json_);
    AddJsonFlag(*list_, is_json_);
    exec_->positionals_at_end();
    exec_->add_option("HOST", exec_host_name_, "Host index, IPv4 address or name; or a server")
        ->required();
    exec_->add_option("PROGRAM", program_arguments_, "The program and its arguments")->required();
  }

  ExitStatus Run() override {
    const Fabric fabric = Fabric::Open(run_directory_);
    std::vector<Server> targets;
    std::vector<HostIndex> hosts;
    for (const std::string& name : host_names_) {
      targets.push_back(ResolveTarget(fabric.topology(), name));
      hosts.insert(hosts.end(), targets.back().hosts.begin(), targets.back().hosts.end());
    }

    if (add_->parsed()) {
      if (options_.name && targets.size() > 1) throw InputError("--name takes exactly one HOST");
      if (options_.attached_namespace) targets = {{.hosts = hosts}};
      for (const Server& target : targets) AddSharedNamespace(fabric, target.hosts, options_);
      PrintNamespaces(fabric, hosts);
    } else if (delete_->parsed()) {
      for (const Server& target : targets) {
        for (const HostIndex host : ListAttachedHosts(fabric, target)) {
          DeleteHostNamespace(fabric, host);
        }
      }
    } else if (exec_->parsed()) {
      if (program_arguments_.size() > 1 && program_arguments_[0] == "--") {
        program_arguments_.erase(program_arguments_.begin());
      }
      const Server target = ResolveTarget(fabric.topology(), exec_host_name_);
      ExecuteInHostNamespace(fabric, ListAttachedHosts(fabric, target).front(), target.name,
                             program_arguments_, GetInheritedUmask());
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
      if (topology.addresses.has_ipv6()) {
        rows.back()["ip6"] =
            FormatIpAddress(topology.addresses.GetIpv6HostAddress(GetHostLocation(topology, host)));
      }
      if (topology.servers.empty()) continue;
      const Server* server = FindHostServer(topology, host);
      rows.back()["server"] = server != nullptr ? OrderedJson(server->name) : OrderedJson();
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

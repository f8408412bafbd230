// The methods of SwitchDriver that serve the control requests of daemon_interface.h.
#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/errors.h"
#include "base/text_file.h"
#include "core/config/live_fields.h"
#include "core/routing/route_table.h"
#include "core/switch/query_relay.h"
#include "daemon/control/inspection_json.h"
#include "daemon/control/query_messages.h"
#include "daemon/control/switch_config_json.h"
#include "daemon/daemon_interface.h"
#include "daemon/handover/handover_channel.h"
#include "daemon/io/failed_host_port.h"
#include "daemon/switch_driver.h"

namespace suvi {
namespace {

size_t GetIndexField(const nlohmann::json& request, const char* field, size_t count) {
  const nlohmann::json& value = request.at(field);
  if (!value.is_number_unsigned() || value.get<size_t>() >= count) {
    throw InputError(fmt::format("{} is {}; expected an integer from 0 and below {}", field,
                                 value.dump(), count));
  }
  return value.get<size_t>();
}

nlohmann::json FormatMapJson(const FabricMap& map) {
  nlohmann::json switches = nlohmann::json::array();
  for (const FabricMap::Node& node : map.nodes()) {
    if (!node.is_known) continue;
    nlohmann::json::array_t links;
    links.reserve(kMapValuesPerLink * node.edges.size());
    const PortSet marked_ports = map.FindFormerlyDrainedPorts(map.GetNodeIndex(node.label));
    for (const FabricMap::Edge& edge : node.edges) {
      const bool is_marked = marked_ports.contains(links.size() / kMapValuesPerLink);
      links.emplace_back(map.nodes()[edge.node].label);
      links.emplace_back(node.GetOwnGrade(edge));
      links.emplace_back(is_marked);
    }
    switches.push_back({{"label", node.label},
                        {"address", node.placement.address},
                        {"is_drained", node.is_transit_drained},
                        {"rack_count", node.rack_count},
                        {"host_count", node.host_count},
                        {"sequence", map.flooder().SumSequences(node.label)},
                        {"generation", node.revision.generation},
                        {"digest", uint32_t{node.revision.digest}},
                        {"is_changing", node.revision.is_changing != 0}});
    switches.back()["links"] = std::move(links);
  }
  nlohmann::json response;
  response["switches"] = std::move(switches);
  return response;
}

nlohmann::json FormatPortJson(const HostPortIo& host_port, SharedState state, size_t port) {
  return {{"is_open", dynamic_cast<const FailedHostPort*>(&host_port) == nullptr},
          {"is_tap", host_port.is_tap()},
          {"is_in_use", host_port.IsInUse()},
          {"has_tap_device", host_port.has_tap_device()},
          {"read_size", state.counters().host_ports[port].GetReadSize()},
          {"max_unread_size", host_port.GetMaxUnreadSize()}};
}

}  // namespace

void SwitchDriver::HandleRequest(const nlohmann::json& request, ControlConnection& connection) {
  const auto command = request.at("command").get<std::string>();
  if (command == "inspect") {
    connection.Respond(ConvertToJson(core_.Inspect()));
  } else if (command == "inspect_map") {
    connection.Respond(FormatMapJson(core_.routes().map()));
  } else if (command == "list_moves") {
    nlohmann::json moves = nlohmann::json::array();
    for (const auto& [label, placement] : core_.routes().map().ListMoves()) {
      moves.push_back(
          {{"label", label}, {"generation", placement.generation}, {"address", placement.address}});
    }
    connection.Respond({{"moves", moves}});
  } else if (command == "list_former_owners") {
    nlohmann::json hosts = nlohmann::json::array();
    for (const HostLocation host : core_.ListFormerOwners())
      hosts.push_back({host.rack, host.port});
    connection.Respond({{"hosts", hosts}});
  } else if (command == "drain_by_proxy") {
    bool has_changed = false;
    for (const nlohmann::json& entry : request.at("switches")) {
      has_changed |= core_.FloodDrainsByProxy(
          {entry.at("label"), entry.at("is_drained"), entry.at("links_in_service")});
    }
    connection.Respond({{"has_changed", has_changed}});
  } else if (command == "reconfigure") {
    // The command may have rolled back while this process was paused.
    if (connection.IsAbandoned()) return connection.Close();
    connection.Respond({{"is_applied", Reconfigure()}});
  } else if (command == "inspect_port") {
    const size_t port = GetIndexField(request, "host_port", hosts_.size());
    if (request.value("needs_space", false)) core_.RequestSpace(port);
    connection.Defer([this, port, &connection] {
      if (!hosts_[port].reload)
        connection.Respond(FormatPortJson(*hosts_[port].port, state_, port));
    });
  } else if (command == "relay_queries") {
    connection.StartRelay(GetIndexField(request, "client_id", size_t{1} << 32));
    connection.Respond(nlohmann::json::object());
  } else if (command == "hand_over") {
    // The successor does not inherit a device that is closing, and so cannot count its losses.
    const Duration ready_timeout(request.value("ready_timeout_ns", kReadyTimeout.count()));
    connection.Defer([this, &connection, ready_timeout] {
      if (!HasClosingPort()) HandOver(connection, ready_timeout);
    });
  } else if (command == "capture") {
    const bool is_host_port = request.contains("host_port");
    connection.StartCapture(
        {is_host_port, is_host_port ? GetIndexField(request, "host_port", hosts_.size())
                                    : GetIndexField(request, "link_port", config_.ports.size())});
    connection.Respond(nlohmann::json::object());
  } else if (command == "reload_tap") {
    ReloadHostPort(GetIndexField(request, "host_port", hosts_.size()), connection);
  } else if (command == "check_removal") {
    const size_t kept_port_count = GetIndexField(request, "kept_port_count", hosts_.size());
    connection.Respond({{"obstacle", FindRemovalObstacle(kept_port_count)}});
  } else if (command == "stop") {
    // The command may have rolled back while this process was paused.
    if (connection.IsAbandoned()) return connection.Close();
    const std::string obstacle = FindRemovalObstacle(0);
    if (!obstacle.empty()) throw OperationError(obstacle);
    connection.Respond(nlohmann::json::object());
    control_.WriteOutput();
    std::_Exit(0);
  } else {
    connection.Respond(AnswerReadOnlyRequest(request));
  }
}

nlohmann::json SwitchDriver::AnswerReadOnlyRequest(const nlohmann::json& request) {
  const auto command = request.at("command").get<std::string>();
  if (command == "echo") return ExchangeEchoes(request);
  if (command != "explain_hop") throw InputError(fmt::format("unknown command \"{}\"", command));
  const size_t flow_hash = GetIndexField(request, "flow_hash", size_t{1} << 32);
  const size_t rack = GetIndexField(request, "rack", config_.addresses.rack_count());
  return ConvertToJson(core_.ExplainHop(flow_hash, rack));
}

TimePoint SwitchDriver::ServeQueries(TimePoint now) {
  return queries_.Serve(
      now,
      [&](Bytes question) {
        return AnswerQuestion(question, ".", config_,
                              std::bind_front(&SwitchDriver::AnswerReadOnlyRequest, this));
      },
      [&](uint32_t client_id, Bytes record) { control_.DeliverQueryRecord(client_id, record); });
}

bool SwitchDriver::Reconfigure() {
  const std::string path = GetUpdateFileName(config_.name);
  SwitchConfig next = ParseSwitchConfigJson(ReadTextFile(path));
  if (!DiffersOnlyInLiveFields(config_, next) || !core_.CanReconfigure(next)) return false;
  std::filesystem::rename(path, GetConfigFileName(config_.name));
  core_.Reconfigure(next);
  needs_next_batch_ = true;
  next_prefixes_ = std::exchange(next.addresses.prefixes, config_.addresses.prefixes);
  links_.UpdateNeighbors([&] { CopyLiveFields(next, config_); });
  UpdatePortPrefixes();
  return true;
}

// A TAP port groups its queued frames by their destination's owner, and orders fragments by that.
void SwitchDriver::UpdatePortPrefixes() {
  if (std::ranges::any_of(hosts_, [](const HostAttachment& host) {
        return host.port->is_tap() && host.port->GetMaxUnreadSize() > 0;
      })) {
    return;
  }
  config_.addresses.prefixes = std::exchange(next_prefixes_, std::nullopt).value();
}

void SwitchDriver::RecordInputEnds() {
  SourcePermits& permits = state_.counters().source_permits;
  const uint64_t step_count = permits.step_count.Get();
  if (step_count == recorded_step_count_ || step_count % 2 != 0) return;
  bool has_all_ends = true;
  for (size_t port = 0; port < hosts_.size(); ++port) {
    SourcePermits::InputEnd& end = permits.input_ends[port];
    if (end.step_count.Get() == step_count || !permits.HasPort(port)) continue;
    HostAttachment& host = hosts_[port];
    if (std::exchange(host.marked_step_count, host.reload ? 0 : step_count) != step_count) {
      host.port->MarkInput();
    }
    const std::optional<size_t> unread_size = host.port->FindMarkedInputEnd();
    if (host.reload || !unread_size) {
      has_all_ends = false;
      continue;
    }
    end.offset.Set(state_.counters().host_ports[port].GetReadSize() + *unread_size);
    end.step_count.Set(step_count);
  }
  if (has_all_ends) recorded_step_count_ = step_count;
}

nlohmann::json SwitchDriver::ExchangeEchoes(const nlohmann::json& request) {
  if (!config_.is_tor()) throw InputError(config_.name + " is not a ToR");
  const TimePoint start_time(Duration(request.at("start_time_ns").get<int64_t>()));
  nlohmann::json round_trips = nlohmann::json::array();
  for (const nlohmann::json& fields : request.at("targets")) {
    EchoTarget target{fields.at(0), fields.at(1), fields.at(2)};
    const size_t rack_count = fields.at(3);
    if (rack_count > kMaxEchoTargetCount - round_trips.size()) {
      throw InputError(fmt::format("targets has over {} racks", kMaxEchoTargetCount));
    }
    for (size_t index = 0; index < rack_count; ++index, ++target.rack) {
      const std::optional<Duration> round_trip = target.rack < config_.addresses.rack_count()
                                                     ? core_.ExchangeEcho(target, start_time)
                                                     : std::nullopt;
      round_trips.push_back(round_trip ? nlohmann::json(round_trip->count()) : nlohmann::json());
    }
  }
  return {{"round_trips_ns", round_trips}};
}

bool SwitchDriver::HasClosingPort() const {
  return std::ranges::any_of(hosts_, [](const HostAttachment& host) {
    return host.port->IsClosing() || (host.reload && host.reload->IsClosing());
  });
}

void SwitchDriver::HandOver(ControlConnection& connection, Duration ready_timeout) {
  ProcessState state{.endpoint = config_.endpoint, .connections = core_.ListConnections()};
  for (size_t port = 0; port < hosts_.size(); ++port) {
    state.host_ports.push_back(hosts_[port].port->ExportState());
    if (hosts_[port].port->IsInUse()) state.used_ports.push_back(port);
  }
  // No destructor may run after the commit, because some write to the counters.
  if (OfferState(connection.socket(), std::move(state), GetPermitFileName(config_.name),
                 ready_timeout)) {
    std::_Exit(0);
  }
  connection.Close();
}

std::string SwitchDriver::FindRemovalObstacle(size_t kept_port_count) const {
  for (size_t port = kept_port_count; port < hosts_.size(); ++port) {
    if (!hosts_[port].port->IsInUse()) continue;
    return fmt::format("host port {} of {} has a client or unread frames", port, config_.name);
  }
  const uint64_t packet_count = state_.counters().GetInCustody();
  if (kept_port_count > 0 || packet_count == 0) return "";
  return fmt::format("{} has yet to deliver {} packets", config_.name, packet_count);
}

void SwitchDriver::ReloadHostPort(HostPortIndex port, ControlConnection& connection) {
  RequireNoStreamClient(port);
  const auto reload = std::make_shared<PortReload>(config_, port, [this, port](HostIoState state) {
    return ReplaceHostPort(port, std::move(state));
  });
  connection.Defer([this, port, reload, &connection] {
    // It waits for the reload of an earlier command that has been interrupted.
    if (!reload->is_finished() && !hosts_[port].reload) {
      hosts_[port].reload = reload;
      ++reload_count_;
      AdvanceReloads();
    }
    reload->RethrowError();
    if (reload->is_finished()) connection.Respond(nlohmann::json::object());
  });
}

void SwitchDriver::RequireNoStreamClient(HostPortIndex port) const {
  if (!hosts_[port].port->is_tap() && hosts_[port].port->IsInUse()) {
    throw OperationError(
        fmt::format("a stream client is attached to host port {} of {}", port, config_.name));
  }
}

std::unique_ptr<HostPortIo> SwitchDriver::ReplaceHostPort(HostPortIndex port, HostIoState state) {
  RequireNoStreamClient(port);
  HostAttachment& host = hosts_[port];
  std::unique_ptr<HostPortIo> old_port =
      std::exchange(host.port, OpenPort(port, /*is_start=*/false, std::move(state)));
  HoldDevice(host, port, /*is_inherited=*/false);
  state_.counters().is_host_port_failed[port].Set(false);
  ReportConnection(port, 0);
  ReportConnection(port, host.port->connection_id());
  return old_port;
}

void SwitchDriver::AdvanceReloads() {
  for (HostAttachment& host : hosts_) {
    if (!host.reload) continue;
    host.reload->Advance();
    if (!host.reload->is_finished()) continue;
    host.reload.reset();
    --reload_count_;
  }
}

}  // namespace suvi

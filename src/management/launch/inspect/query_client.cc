#include "management/launch/inspect/query_client.h"

#include <sys/socket.h>

#include <nlohmann/json.hpp>
#include <random>

#include "base/system_time.h"

namespace suvi {
namespace {

// Well within the usual limit of 1,024 descriptors.
constexpr size_t kMaxGatewayCount = 256;
constexpr Duration kReconnectInterval = std::chrono::milliseconds(200);
// It applies only to a switch whose queue of connections is full.
constexpr Duration kConnectTimeout = std::chrono::milliseconds(10);
constexpr size_t kReadSize = 256 << 10;

}  // namespace

QueryClient::QueryClient(const Fabric& fabric)
    : fabric_(fabric),
      exchange_(fabric.topology(), fabric.labels(), std::random_device()()),
      buffer_(kReadSize) {
  const Topology& topology = fabric.topology();
  std::set<SwitchId> ids;
  for (const TopologyLink& link : topology.links) {
    const auto [first, second] = link.switches;
    if (fabric.IsLocal(first) != fabric.IsLocal(second))
      ids.insert(fabric.IsLocal(first) ? first : second);
  }
  std::vector<SwitchId> sample;
  std::sample(ids.begin(), ids.end(), std::back_inserter(sample), kMaxGatewayCount,
              Random(exchange_.client_id()));
  for (const SwitchId id : sample) gateways_[id];
}

void QueryClient::ConnectGateways() {
  const std::string request =
      nlohmann::json{{"command", "relay_queries"}, {"client_id", exchange_.client_id()}}.dump() +
      '\n';
  for (auto& [id, gateway] : gateways_) {
    if (gateway.client || fabric_.GetProcessStatus(id).state != SwitchState::kRunning) continue;
    try {
      gateway.client.emplace(fabric_.directory(), fabric_.labels().GetLabel(id), kConnectTimeout);
    } catch (const ControlConnectionError&) {
      continue;
    }
    gateway.output.assign(request.begin(), request.end());
    exchange_.SetGateway(id, /*is_connected=*/true);
  }
}

bool QueryClient::TransferRecords(Gateway& gateway) {
  const int socket = gateway.client->connection().get();
  if ((gateway.events & POLLOUT) != 0) {
    const ssize_t size =
        send(socket, gateway.output.data(), gateway.output.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (size < 0 && errno != EAGAIN) return false;
    if (size > 0) gateway.output.erase(gateway.output.begin(), gateway.output.begin() + size);
  }
  if ((gateway.events & ~POLLOUT) == 0) return true;
  const ssize_t size = recv(socket, buffer_.data(), buffer_.size(), MSG_DONTWAIT);
  if (size <= 0) return size < 0 && errno == EAGAIN;
  gateway.input.insert(gateway.input.end(), buffer_.data(), buffer_.data() + size);
  Bytes rest = gateway.input;
  if (!gateway.has_response) {
    const auto line_end = std::ranges::find(rest, '\n');
    if (line_end == rest.end()) return true;
    gateway.has_response = true;
    rest = {line_end + 1, rest.end()};
  }
  while (rest.size() >= kRecordPrefixSize && GetRecordSize(rest) <= rest.size()) {
    if (GetRecordSize(rest) < kRecordPrefixSize) return false;
    exchange_.HandleRecord(rest.first(GetRecordSize(rest)), GetMonotonicTime());
    rest = rest.subspan(GetRecordSize(rest));
  }
  gateway.input.erase(gateway.input.begin(), gateway.input.end() - std::ssize(rest));
  return true;
}

std::vector<std::optional<std::vector<uint8_t>>> QueryClient::AskQuestions(
    std::vector<Question> questions) {
  exchange_.Begin(std::move(questions), GetMonotonicTime());
  PollSet poll_set;
  for (TimePoint connect_time; !exchange_.is_finished();) {
    if (GetMonotonicTime() >= connect_time) {
      ConnectGateways();
      connect_time = GetMonotonicTime() + kReconnectInterval;
    }
    const TimePoint deadline = exchange_.Poll(GetMonotonicTime(), [&](SwitchId id, Bytes record) {
      std::vector<uint8_t>& output = gateways_.at(id).output;
      output.insert(output.end(), record.begin(), record.end());
    });
    poll_set.Clear();
    for (auto& [id, gateway] : gateways_) {
      if (!gateway.client) continue;
      poll_set.Add(gateway.client->connection(), gateway.output.empty() ? POLLIN : POLLIN | POLLOUT,
                   gateway.events);
    }
    if (!poll_set.Wait(deadline - GetMonotonicTime())) continue;
    for (auto& [id, gateway] : gateways_) {
      if (!gateway.client || TransferRecords(gateway)) continue;
      gateway = {};
      exchange_.SetGateway(id, /*is_connected=*/false);
    }
  }
  return exchange_.TakeAnswers();
}

}  // namespace suvi

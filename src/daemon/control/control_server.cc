#include "daemon/control/control_server.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <nlohmann/json.hpp>

#include "base/ids.h"
#include "base/system_time.h"
#include "core/wire/record.h"
#include "daemon/control/capture_record.h"
#include "daemon/control/captured_data.h"
#include "daemon/io/socket_calls.h"

namespace suvi {
namespace {

constexpr size_t kMaxRequestSize = 4096;
constexpr int kMaxCaptureBacklogSize = 4 << 20;
// Of the query records that one batch takes from a connection.
constexpr size_t kQueryReadSize = 16 << 10;
// One for each port of the largest switch.
constexpr size_t kMaxCaptureCount = kMaxHostsPerRack + kMaxLinksPerSwitch;
constexpr size_t kMaxCaptureCountAtLowLimit = 12;
// Holds kMaxCaptureCount beside the 603 descriptors of the largest switch.
constexpr int64_t kAmpleDescriptorLimit = 1024;

bool HasCaptureDescriptors() { return sysconf(_SC_OPEN_MAX) >= kAmpleDescriptorLimit; }

}  // namespace

void ControlConnection::Respond(const nlohmann::json& response) {
  // An error message can quote bytes of the request that are not UTF-8.
  output_ = response.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n';
  state_ = State::kResponding;
}

bool ControlConnection::IsAbandoned() const {
  pollfd request{.fd = socket_.get()};
  return poll(&request, 1, 0) > 0;
}

std::optional<std::string> ControlConnection::ReadRequest() {
  std::array<char, kMaxRequestSize> buffer;
  const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size() - input_.size(), 0);
  if (size < 0 && errno == EAGAIN) return std::nullopt;
  if (size > 0) input_.append(buffer.data(), size);
  const size_t line_end = input_.find('\n');
  if (line_end == std::string::npos && size > 0 && input_.size() < kMaxRequestSize) {
    return std::nullopt;
  }
  std::string line = input_.substr(0, line_end);
  input_.erase(0, line.size() + 1);
  return line;
}

void ControlConnection::ReadQueryRecords(const std::function<void(Bytes)>& handler) {
  std::array<char, kQueryReadSize> buffer;
  const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (size == 0 || (size < 0 && errno != EAGAIN)) return Close();
  if (size > 0) input_.append(buffer.data(), size);
  Bytes rest(reinterpret_cast<const uint8_t*>(input_.data()), input_.size());
  while (rest.size() >= kRecordPrefixSize && GetRecordSize(rest) <= rest.size()) {
    if (GetRecordSize(rest) < kRecordPrefixSize) return Close();
    handler(rest.first(GetRecordSize(rest)));
    rest = rest.subspan(GetRecordSize(rest));
  }
  input_.erase(0, input_.size() - rest.size());
}

void ControlConnection::RunDeferredHandler() try {
  if (state_ == State::kDeferred) deferred_handler_();
} catch (const std::exception& error) {
  Respond({{"error", error.what()}});
}

void ControlConnection::WriteOutput() {
  if (state_ != State::kResponding || output_.empty()) return;
  const ssize_t size = send(socket_.get(), output_.data(), output_.size(), MSG_NOSIGNAL);
  if (size >= 0) output_.erase(0, size);
  if ((size < 0 && errno != EAGAIN) || (output_.empty() && !is_streaming())) {
    state_ = State::kClosed;
  }
}

void ControlConnection::AppendCaptureHeader(CaptureRecordHeader header) {
  header.missed_count = std::exchange(missed_record_count_, 0);
  output_.append(reinterpret_cast<const char*>(&header), sizeof(header));
}

ControlServer::ControlServer(const std::string& path) : listener_(ListenOnUnixSocket(path)) {}

void ControlServer::AddToPoll(PollSet& poll_set) {
  poll_set.AddListener(listener_, listener_status_);
  for (ControlConnection& connection : connections_) {
    const bool is_reading =
        connection.state_ == ControlConnection::State::kReading || connection.client_id_;
    const int events = (is_reading ? POLLIN : 0) | (connection.capture_point_ ? POLLRDHUP : 0) |
                       (connection.output_.empty() ? 0 : POLLOUT);
    poll_set.Add(connection.socket_, static_cast<PollEvents>(events), connection.events_);
  }
}

void ControlServer::AcceptConnections() {
  for (size_t count = 0; count < kMaxConnectionCount / 2; ++count) {
    FileDescriptor socket = AcceptConnection(listener_);
    if (!socket.is_open()) return;
    SetSocketOption(socket, SOL_SOCKET, SO_SNDBUF, kMaxCaptureBacklogSize);
    const size_t uncounted_count = HasCaptureDescriptors() ? CountCaptures() : 0;
    if (connections_.size() - uncounted_count >= kMaxConnectionCount) {
      // Unresponsive clients must not block new ones: close the oldest, but never a capture.
      const auto oldest = std::ranges::find_if(
          connections_, [](const auto& connection) { return !connection.capture_point_; });
      if (oldest != connections_.end()) connections_.erase(oldest);
    }
    connections_.emplace_back(std::move(socket)).events_ = POLLIN;
  }
}

size_t ControlServer::CountCaptures() const {
  return std::ranges::count_if(
      connections_, [](const auto& connection) { return connection.capture_point_.has_value(); });
}

void ControlServer::RefuseExcessCapture(ControlConnection& connection) const {
  const size_t max_count = HasCaptureDescriptors() ? kMaxCaptureCount : kMaxCaptureCountAtLowLimit;
  if (CountCaptures() <= max_count) return;
  connection.capture_point_.reset();
  connection.Respond({{"error", "the switch already has its maximum of " +
                                    std::to_string(max_count) + " captures"}});
}

void ControlServer::HandleRequests(const RequestHandler& handler) {
  if (listener_status_.may_have_connection) AcceptConnections();
  for (ControlConnection& connection : connections_) {
    if (connection.state_ != ControlConnection::State::kReading) {
      if ((connection.events_ & (POLLHUP | POLLERR)) != 0) {
        connection.state_ = ControlConnection::State::kClosed;
      } else if (connection.client_id_ && (connection.events_ & POLLIN) != 0) {
        connection.ReadQueryRecords(query_handler_);
      } else if (connection.capture_point_ && (connection.events_ & POLLRDHUP) != 0) {
        connection.capture_point_.reset();
        connection.AppendCaptureHeader({.is_final = 1});
      }
      continue;
    }
    const auto request = connection.events_ != 0 ? connection.ReadRequest() : std::nullopt;
    if (!request) continue;
    try {
      handler(nlohmann::json::parse(*request), connection);
      if (connection.capture_point_) RefuseExcessCapture(connection);
      if (connection.client_id_) connection.ReadQueryRecords(query_handler_);
    } catch (const std::exception& error) {
      connection.Respond({{"error", error.what()}});
    }
  }
  for (ControlConnection& connection : connections_) connection.RunDeferredHandler();
}

void ControlServer::WriteOutput() {
  for (ControlConnection& connection : connections_) connection.WriteOutput();
  connections_.remove_if([](const ControlConnection& connection) {
    return connection.state_ == ControlConnection::State::kClosed;
  });
  is_capturing_ = CountCaptures() > 0;
}

void ControlServer::DeliverQueryRecord(uint32_t client_id, Bytes record) {
  for (ControlConnection& connection : connections_) {
    if (connection.client_id_ != client_id || connection.output_.size() >= kMaxCaptureBacklogSize)
      continue;
    connection.output_.append(reinterpret_cast<const char*>(record.data()), record.size());
  }
}

// A link's record is one piece.
static size_t CountLinkPackets(std::span<const iovec> pieces) {
  const std::optional<DataRecord> data =
      ParseCapturedData({static_cast<const uint8_t*>(pieces[0].iov_base), pieces[0].iov_len});
  return data ? data->header.packet_count : 0;
}

void ControlServer::CaptureRecord(CapturePoint point, bool is_outgoing,
                                  std::span<const iovec> pieces) {
  for (ControlConnection& connection : connections_) {
    if (connection.capture_point_ != point) continue;
    if (connection.output_.size() >= kMaxCaptureBacklogSize) {
      connection.missed_record_count_ += point.is_host_port ? 1 : CountLinkPackets(pieces);
      continue;
    }
    CaptureRecordHeader header{.unix_time_ns = GetUnixTime().count(),
                               .is_outgoing = static_cast<uint16_t>(is_outgoing)};
    for (const iovec& piece : pieces) header.size += piece.iov_len;
    connection.AppendCaptureHeader(header);
    for (const iovec& piece : pieces) {
      connection.output_.append(static_cast<const char*>(piece.iov_base), piece.iov_len);
    }
  }
}

}  // namespace suvi

#pragma once

#include <sys/uio.h>

#include <functional>
#include <list>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>

#include "daemon/control/capture_record.h"
#include "daemon/io/poll_set.h"

namespace suvi {

// One client of the control socket.
class ControlConnection {
 public:
  explicit ControlConnection(FileDescriptor socket) : socket_(std::move(socket)) {}

  // Queues the response. The connection closes once it is written, unless it captures or
  // relays.
  void Respond(const nlohmann::json& response);
  // Calls `handler` in this and each later HandleRequests, until it responds or throws.
  void Defer(std::function<void()> handler) {
    deferred_handler_ = std::move(handler);
    state_ = State::kDeferred;
  }
  void StartCapture(CapturePoint point) { capture_point_ = point; }
  // After the response, the connection carries query records in both directions.
  void StartRelay(uint32_t client_id) { client_id_ = client_id; }
  // For a request whose handler talks to the client itself, and then calls Close.
  [[nodiscard]] const FileDescriptor& socket() const { return socket_; }
  // Whether the client has closed its socket, as it does after its timeout.
  [[nodiscard]] bool IsAbandoned() const;
  void Close() { state_ = State::kClosed; }

 private:
  friend class ControlServer;
  enum class State : uint8_t { kReading, kDeferred, kResponding, kClosed };

  // Returns the request once its line is complete.
  std::optional<std::string> ReadRequest();
  void ReadQueryRecords(const std::function<void(Bytes)>& handler);
  [[nodiscard]] bool is_streaming() const { return capture_point_ || client_id_; }
  void RunDeferredHandler();
  void WriteOutput();
  void AppendCaptureHeader(CaptureRecordHeader header);

  FileDescriptor socket_;
  PollEvents events_ = 0;
  State state_ = State::kReading;
  std::function<void()> deferred_handler_;
  std::string input_;
  std::string output_;
  std::optional<CapturePoint> capture_point_;
  std::optional<uint32_t> client_id_;
  uint64_t missed_record_count_ = 0;
};

// Serves the control protocol of daemon_interface.h. It never blocks, and it bounds the number of
// clients and the memory of each.
class ControlServer {
 public:
  // It must respond, defer or close. If it throws, the message becomes an error response.
  using RequestHandler = std::function<void(const nlohmann::json& request, ControlConnection&)>;

  // One more descriptor is open briefly, while a new client replaces the oldest. Captures count
  // only if the descriptor limit is too low for them to have their own descriptors.
  static constexpr size_t kMaxConnectionCount = 16;

  explicit ControlServer(const std::string& path);

  void AddToPoll(PollSet& poll_set);
  void HandleRequests(const RequestHandler& handler);
  // Writes what the clients' sockets take, and closes finished connections.
  void WriteOutput();

  // HandleRequests passes it each record of a connection that relays queries.
  void SetQueryHandler(std::function<void(Bytes)> handler) { query_handler_ = std::move(handler); }
  // Discards the record if no connection has `client_id`, or that one reads too slowly.
  void DeliverQueryRecord(uint32_t client_id, Bytes record);

  [[nodiscard]] bool is_capturing() const { return is_capturing_; }
  // Queues one record for each client that captures at `point`.
  void CaptureRecord(CapturePoint point, bool is_outgoing, std::span<const iovec> pieces);

 private:
  void AcceptConnections();
  [[nodiscard]] size_t CountCaptures() const;
  void RefuseExcessCapture(ControlConnection& connection) const;

  FileDescriptor listener_;
  ListenerStatus listener_status_;
  std::list<ControlConnection> connections_;
  bool is_capturing_ = false;
  std::function<void(Bytes)> query_handler_;
};

}  // namespace suvi

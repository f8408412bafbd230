#include "cli/bounded_http_server.h"

#include "base/system_time.h"
#include "core/config/values.h"
#include "daemon/io/socket_calls.h"

namespace suvi {
namespace {

constexpr size_t kMaxRequestSize = 8192;
constexpr size_t kMaxConnectionCount = 32;
constexpr Duration kConnectionTimeout = std::chrono::seconds(30);
constexpr Duration kPollInterval = std::chrono::seconds(1);
constexpr std::string_view kHeaderEnd = "\r\n\r\n";

class MemoryStream : public httplib::Stream {
 public:
  MemoryStream(std::string_view input, std::string& output) : input_(input), output_(output) {}

  [[nodiscard]] bool is_readable() const override { return true; }
  [[nodiscard]] bool is_writable() const override { return true; }
  ssize_t read(char* data, size_t size) override {
    size = input_.copy(data, size);
    input_.remove_prefix(size);
    return static_cast<ssize_t>(size);
  }
  ssize_t write(const char* data, size_t size) override {
    output_.append(data, size);
    return static_cast<ssize_t>(size);
  }
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  [[nodiscard]] socket_t socket() const override { return INVALID_SOCKET; }

 private:
  std::string_view input_;
  std::string& output_;
};

// Each range would copy the page, and Brotli takes seconds for a large one.
void RemoveCostlyOptions(httplib::Request& request) {
  constexpr const char* kEncodingHeader = "Accept-Encoding";
  request.ranges.clear();
  const bool accepts_gzip =
      request.get_header_value(kEncodingHeader).find("gzip") != std::string::npos;
  request.headers.erase(kEncodingHeader);
  if (accepts_gzip) request.set_header(kEncodingHeader, "gzip");
}

}  // namespace

BoundedHttpServer::BoundedHttpServer(Endpoint endpoint)
    : listener_(CheckSystemCall(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                "socket")) {
  SetSocketOption(listener_, SOL_SOCKET, SO_REUSEADDR, 1);
  const sockaddr_in address = ToSocketAddress(endpoint);
  const std::string operation = "cannot listen on " + FormatEndpoint(endpoint);
  CheckSystemCall(
      bind(listener_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
      operation.c_str());
  CheckSystemCall(::listen(listener_.get(), SOMAXCONN), operation.c_str());
}

uint16_t BoundedHttpServer::GetPort() const {
  sockaddr_in address{};
  socklen_t size = sizeof(address);
  CheckSystemCall(getsockname(listener_.get(), reinterpret_cast<sockaddr*>(&address), &size),
                  "getsockname");
  return ntohs(address.sin_port);
}

void BoundedHttpServer::ServeRequests() {
  for (PollSet poll_set;; poll_set.Clear()) {
    PollEvents listener_events = 0;
    poll_set.Add(listener_, POLLIN, listener_events);
    for (Connection& connection : connections_) {
      poll_set.Add(connection.socket, connection.response.empty() ? POLLIN : POLLOUT,
                   connection.events);
    }
    poll_set.Wait(kPollInterval);
    const TimePoint now = GetMonotonicTime();
    for (auto entry = connections_.begin(); entry != connections_.end();) {
      const bool is_open = now < entry->deadline && (entry->events == 0 || ServeConnection(*entry));
      entry = is_open ? std::next(entry) : connections_.erase(entry);
    }
    if (listener_events != 0) AcceptClient();
  }
}

void BoundedHttpServer::AcceptClient() {
  FileDescriptor socket = AcceptConnection(listener_);
  if (!socket.is_open()) return;
  // Slow clients must not block new ones.
  if (connections_.size() == kMaxConnectionCount) connections_.pop_front();
  connections_.push_back(
      {.socket = std::move(socket), .deadline = GetMonotonicTime() + kConnectionTimeout});
}

bool BoundedHttpServer::ServeConnection(Connection& connection) {
  if (connection.response.empty()) {
    std::string& request = connection.request;
    std::array<char, kMaxRequestSize> buffer;
    const ssize_t size =
        recv(connection.socket.get(), buffer.data(), buffer.size() - request.size(), 0);
    if (size <= 0) return size < 0 && errno == EAGAIN;
    request.append(buffer.data(), size);
    if (const size_t end = request.find(kHeaderEnd); end != std::string::npos) {
      request.resize(end + kHeaderEnd.size());
    } else if (request.size() < kMaxRequestSize) {
      return true;
    }
    // A truncated header and a missing body get an error status.
    connection.response = BuildResponse(request);
  }
  const auto unsent = std::string_view(connection.response).substr(connection.sent_size);
  const ssize_t size = send(connection.socket.get(), unsent.data(), unsent.size(), MSG_NOSIGNAL);
  if (size < 0) return errno == EAGAIN;
  connection.sent_size += size;
  return connection.sent_size < connection.response.size();
}

std::string BoundedHttpServer::BuildResponse(std::string_view request) {
  std::string response;
  MemoryStream stream(request, response);
  bool is_closed = false;
  process_request(stream, /*close_connection=*/true, is_closed, RemoveCostlyOptions);
  return response;
}

}  // namespace suvi

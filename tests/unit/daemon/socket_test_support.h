#pragma once

#include <arpa/inet.h>

#include <cstdlib>
#include <filesystem>
#include <string>
#include <thread>

#include "daemon/holder/holder_client.h"
#include "daemon/io/class_connection.h"
#include "daemon/io/port_storage.h"
#include "daemon/io/socket_calls.h"

namespace suvi {

// A directory with a path short enough for socket addresses.
class SocketDirectory {
 public:
  SocketDirectory() { CheckSystemCall(mkdtemp(path_.data()) == nullptr ? -1 : 0, "mkdtemp"); }
  SocketDirectory(const SocketDirectory&) = delete;
  SocketDirectory& operator=(const SocketDirectory&) = delete;
  ~SocketDirectory() { std::filesystem::remove_all(path_); }

  [[nodiscard]] std::filesystem::path path() const { return path_; }

 private:
  std::string path_ = "/tmp/suvi-test-XXXXXX";
};

// The storage of one port, which child processes share.
class TestStorage {
 public:
  [[nodiscard]] PortStorage Get() const {
    State& state = GetState();
    return {directory_.path() / "input", state.commits, state.counters, 0, holders_.get()};
  }
  // As the core does for each frame that it takes.
  void CountFrame() const { Get().counters.host_ports[0].rx_frames.Add(); }

 private:
  struct State {
    ProcessCommits commits;
    SwitchCounters counters;
  };

  [[nodiscard]] State& GetState() const {
    return *reinterpret_cast<State*>(memory_.bytes().data());
  }

  SocketDirectory directory_;
  MemoryMap memory_ = MemoryMap::CreateShared(sizeof(State));
  // No holder runs.
  std::unique_ptr<HolderClient> holders_ =
      std::make_unique<HolderClient>(directory_.path(), "tor", GetState().commits);
};

inline FileDescriptor ConnectClient(const std::string& path,
                                    TrafficClass traffic_class = kDefaultClass) {
  FileDescriptor client(CheckSystemCall(socket(AF_UNIX, SOCK_STREAM, 0), "socket"));
  if (traffic_class != kDefaultClass) BindClassAddress(client, traffic_class);
  CheckSystemCall(ConnectUnixSocket(client, path), "connect");
  return client;
}

inline bool SendText(const FileDescriptor& client, const std::string& text) {
  return send(client.get(), text.data(), text.size(), MSG_NOSIGNAL) == std::ssize(text);
}

inline std::string ReceiveWaitingText(const FileDescriptor& client) {
  std::string text(1 << 20, '\0');
  text.resize(std::max<ssize_t>(recv(client.get(), text.data(), text.size(), MSG_DONTWAIT), 0));
  return text;
}

inline std::string EncodeFrame(const std::string& frame) {
  const uint32_t length = htonl(frame.size());
  return std::string(reinterpret_cast<const char*>(&length), sizeof(length)) + frame;
}

// The result is not open without CAP_SYS_ADMIN.
inline FileDescriptor ConnectFromNewNamespace(const std::string& path) {
  FileDescriptor client;
  std::thread([&] {
    if (unshare(CLONE_NEWNET) == 0) client = ConnectClient(path);
  }).join();
  return client;
}

}  // namespace suvi

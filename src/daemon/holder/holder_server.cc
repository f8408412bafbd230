#include "daemon/holder/holder_server.h"

#include <fmt/core.h>
#include <malloc.h>
#include <pthread.h>

#include <future>
#include <thread>

#include "base/errors.h"
#include "daemon/daemon_interface.h"
#include "daemon/io/descriptor_table.h"
#include "daemon/io/socket_calls.h"

namespace suvi {
namespace {

using enum HolderMessageKind;

// With the default of 8 MB, the threads would exceed an address space limit that the switches fit.
constexpr size_t kThreadStackSize = 256 << 10;
// Of 1 ms each, for a receiver that is paused.
constexpr int kMaxSendAttempts = 500;

// `attempt` returns false and sets errno if it fails.
template <typename Attempt>
bool RetryWhileCongested(Attempt attempt) {
  for (int count = 0; count < kMaxSendAttempts; ++count) {
    if (attempt()) return true;
    if (!IsCongestionError(errno)) break;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return false;
}

bool SendWithRetries(const FileDescriptor& socket, const HolderMessage& message) {
  return RetryWhileCongested([&] { return SendHolderMessage(socket, message); });
}

// The entries of one switch.
class EntryTable {
 public:
  // `source` is a channel on which the entries arrive. It need not be open.
  explicit EntryTable(FileDescriptor source) : source_(std::move(source)) {}

  // Returns after kReleaseSwitch.
  void ServeRequests(const FileDescriptor& socket) {
    while (true) {
      std::array<pollfd, 2> polled{{{socket.get(), POLLIN}, {source_.get(), POLLIN}}};
      poll(polled.data(), polled.size(), -1);
      HolderMessage request;
      const bool has_request = ReceiveHolderMessage(socket, request) == ReceiveStatus::kReceived &&
                               request.descriptors.size() == 1;
      // The changes that a process has sent precede its successor's request.
      ReceiveChanges();
      if (!has_request) continue;
      HandleRequest(request);
      if (request.kind == kReleaseSwitch) return;
    }
  }

 private:
  void ReceiveChanges() {
    for (HolderMessage message; source_.is_open();) {
      const ReceiveStatus status = ReceiveHolderMessage(source_, message);
      if (status == ReceiveStatus::kEmpty) return;
      if (status == ReceiveStatus::kClosed) {
        source_ = {};
      } else if (message.kind == kEntry) {
        unconfirmed_ids_.erase(message.id);
        entries_[message.id] = std::move(message);
      } else if (message.kind == kErase) {
        entries_.erase(message.id);
      } else if (message.kind == kEnd) {
        for (const uint64_t id : std::exchange(unconfirmed_ids_, {})) entries_.erase(id);
      }
    }
  }

  void HandleRequest(HolderMessage& request) {
    FileDescriptor& channel = request.descriptors[0];
    if (request.kind == kStore) {
      source_ = std::move(channel);
      for (const auto& [id, entry] : entries_) unconfirmed_ids_.insert(id);
      return;
    }
    if (request.kind == kFetch) {
      for (const auto& [id, entry] : entries_) {
        if (!SendWithRetries(channel, entry)) return;
      }
    } else {
      std::erase_if(entries_, [&](const auto& pair) {
        return request.kind == kReleaseSwitch || pair.second.port == request.port;
      });
    }
    SendWithRetries(channel, {kEnd});
  }

  FileDescriptor source_;
  HeldEntries entries_;
  // Those from before the current source, which has yet to repeat them.
  std::set<uint64_t> unconfirmed_ids_;
};

void LimitThreadMemory() {
  mallopt(M_ARENA_MAX, 1);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kThreadStackSize);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

}  // namespace

HolderServer::HolderServer(size_t holder_index) : holder_index_(holder_index) {
  LimitThreadMemory();
  for (const auto& entry : std::filesystem::directory_iterator(".")) {
    const std::string name = entry.path().stem();
    if (entry.path().filename() == GetCustodyFileName(name)) {
      StartThread(name, /*should_copy=*/true);
    }
  }
  socket_ = BindUnixDatagramSocket(GetHolderSocketName(holder_index));
}

void HolderServer::StartThread(const std::string& switch_name, bool should_copy) try {
  const std::string socket_name =
      fmt::format("{}.{}.sock", GetHolderName(holder_index_), thread_count_++);
  const size_t peer_index = (holder_index_ + 1) % kHolderCount;
  std::promise<void> readiness;
  std::future<void> is_ready = readiness.get_future();
  std::thread([=, readiness = std::move(readiness)]() mutable {
    FileDescriptor socket;
    try {
      CreateDescriptorTable();
      socket = BindUnixDatagramSocket(socket_name);
    } catch (const std::exception&) {
      return readiness.set_exception(std::current_exception());
    }
    readiness.set_value();
    FileDescriptor source;
    RetryWhileCongested([&] {
      if (should_copy) source = OpenHolderChannel(".", peer_index, {kFetch, 0, 0, switch_name});
      return !should_copy || source.is_open();
    });
    EntryTable(std::move(source)).ServeRequests(socket);
  }).detach();
  is_ready.get();
  thread_socket_names_[switch_name] = socket_name;
} catch (const std::exception& error) {
  // The ToR repeats its request.
  if (!refused_names_.insert(switch_name).second) return;
  PrintWarning(fmt::format("cannot hold the host ports of {}: {}", switch_name, error.what()));
}

void HolderServer::AddToPoll(PollSet& poll_set) { poll_set.Add(socket_, POLLIN, events_); }

void HolderServer::HandleRequests() {
  for (HolderMessage request;
       events_ != 0 && ReceiveHolderMessage(socket_, request) == ReceiveStatus::kReceived;) {
    if (request.kind <= kReleaseSwitch && request.descriptors.size() == 1) ForwardRequest(request);
  }
}

void HolderServer::ForwardRequest(const HolderMessage& request) {
  if (request.kind == kStore && !thread_socket_names_.contains(request.text)) {
    StartThread(request.text, /*should_copy=*/false);
  }
  const auto thread = thread_socket_names_.find(request.text);
  if (thread == thread_socket_names_.end()) {
    if (request.kind != kStore) SendHolderMessage(request.descriptors[0], {kEnd});
    return;
  }
  const FileDescriptor socket = ConnectDatagramSocket(".", thread->second);
  // Without the socket file, no start could reach the entries. The other holder starts a new one.
  CheckSystemCall(socket.get(), thread->second.c_str());
  if (request.kind == kReleaseSwitch) {
    unlink(thread->second.c_str());
    thread_socket_names_.erase(thread);
  }
  SendWithRetries(socket, request);
}

}  // namespace suvi

#include "daemon/holder/holder_requests.h"

#include <fmt/core.h>
#include <poll.h>

#include <csignal>

#include "base/errors.h"
#include "daemon/daemon_interface.h"
#include "daemon/handover/process_state.h"
#include "daemon/io/descriptor_passing.h"
#include "daemon/io/process_clock.h"
#include "daemon/io/process_lock.h"

namespace suvi {
namespace {

using enum HolderMessageKind;

constexpr int kWaitDurationMs = 10;
// In the time of a holder's ProcessClock, so that neither a pause of the caller nor a lack of CPU
// time ends it. A holder may have the only copy.
constexpr Duration kHangTimeout = std::chrono::seconds(4);
// Once the other one has returned entries.
constexpr Duration kRedundantHangTimeout = std::chrono::seconds(1);
// A process of a frozen cgroup of version 1 survives SIGKILL.
constexpr int kExitTimeoutMs = 1000;

// One request to one holder.
class Exchange {
 public:
  Exchange(const std::filesystem::path& directory, size_t holder_index,
           const HolderMessage& request)
      : directory_(directory), holder_index_(holder_index), request_(request) {
    ResumeHolder();
  }

  [[nodiscard]] bool is_finished() const { return is_finished_; }
  [[nodiscard]] const FileDescriptor& channel() const { return channel_; }

  // Adds the entries that have arrived to `entries`.
  void Advance(HeldEntries& entries) {
    if (is_finished_) return;
    if (!channel_.is_open()) {
      channel_ = OpenHolderChannel(directory_, holder_index_,
                                   {request_.kind, request_.port, 0, request_.text});
    }
    for (HolderMessage message; channel_.is_open();) {
      const ReceiveStatus status = ReceiveHolderMessage(channel_, message);
      if (status == ReceiveStatus::kEmpty) return;
      is_finished_ = status == ReceiveStatus::kReceived && message.kind == kEnd;
      if (is_finished_ || status == ReceiveStatus::kClosed) {
        channel_ = {};
      } else {
        entries.try_emplace(message.id, std::move(message));
      }
    }
    // A holder that lives is starting or busy, and gets the request again.
    if (!is_finished_) ResumeHolder();
  }

  // A holder that answers only later could release the ports of a ToR's next process.
  void KillIfHung(Duration timeout) {
    if (is_finished_) return;
    wait_time_ += clock_.Advance(FindLockOwner(GetLockPath(), kOwnerLockOffset));
    if (wait_time_ < timeout) return;
    is_finished_ = true;
    PrintWarning(fmt::format("killing {}, which does not answer", GetHolderName(holder_index_)));
    const FileDescriptor pidfd = SignalHolder(SIGKILL);
    if (pidfd.is_open()) WaitForInput(pidfd, kExitTimeoutMs);
  }

 private:
  void ResumeHolder() {
    is_finished_ = !SignalHolder(SIGCONT).is_open();
    if (is_finished_) WaitForExitingOwner(GetLockPath());
  }
  [[nodiscard]] std::filesystem::path GetLockPath() const {
    return directory_ / (GetHolderName(holder_index_) + kLockExtension);
  }
  [[nodiscard]] FileDescriptor SignalHolder(int signal_number) const {
    return SignalLockOwner(GetLockPath(), kOwnerLockOffset, signal_number);
  }

  const std::filesystem::path& directory_;
  size_t holder_index_;
  const HolderMessage& request_;
  FileDescriptor channel_;
  bool is_finished_ = false;
  // A frozen cgroup of version 1 has the state D.
  ProcessClock clock_{"R"};
  Duration wait_time_{};
};

HeldEntries RequestFromHolders(const std::filesystem::path& directory,
                               const HolderMessage& request) {
  std::array<Exchange, kHolderCount> exchanges{{{directory, 0, request}, {directory, 1, request}}};
  HeldEntries entries;
  for (;;) {
    std::vector<pollfd> polled;
    for (Exchange& exchange : exchanges) {
      exchange.Advance(entries);
      if (!exchange.is_finished()) polled.push_back({exchange.channel().get(), POLLIN});
    }
    if (polled.empty()) return entries;
    const bool has_event = poll(polled.data(), polled.size(), kWaitDurationMs) > 0;
    const auto is_closed = [](const pollfd& entry) { return (entry.revents & POLLHUP) != 0; };
    if (has_event && std::ranges::none_of(polled, is_closed)) continue;
    const bool has_copy = polled.size() < kHolderCount && !entries.empty();
    for (Exchange& exchange : exchanges) {
      exchange.Advance(entries);
      exchange.KillIfHung(has_copy ? kRedundantHangTimeout : kHangTimeout);
    }
  }
}

}  // namespace

std::vector<HostIoState> FetchHeldPorts(const std::filesystem::path& directory,
                                        const std::string& switch_name,
                                        const ProcessCommits& commits) {
  std::vector<HostIoState> ports(kMaxHostsPerRack);
  if (commits.last_entry_id.Get() == 0) return ports;
  for (auto& [id, entry] : RequestFromHolders(directory, {kFetch, 0, 0, switch_name})) {
    HostIoState& port = ports[entry.port];
    if (id == commits.ports[entry.port].base_entry_id.Get()) {
      port = DecodeHostIoState(entry.text);
      port.is_recovered = true;
      port.descriptors = std::move(entry.descriptors);
    } else if (port.is_recovered && !port.is_tap) {
      port.descriptors.push_back(std::move(entry.descriptors.at(0)));
      port.connection_ids.push_back(id);
    }
  }
  return ports;
}

void ReleaseHeldPort(const std::filesystem::path& directory, const std::string& switch_name,
                     HostPortIndex port) {
  RequestFromHolders(directory, {kReleasePort, port, 0, switch_name});
}

void ReleaseHeldPorts(const std::filesystem::path& directory, const std::string& switch_name) {
  RequestFromHolders(directory, {kReleaseSwitch, 0, 0, switch_name});
}

}  // namespace suvi

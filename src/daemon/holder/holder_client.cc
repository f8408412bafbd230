#include "daemon/holder/holder_client.h"

#include "daemon/daemon_interface.h"
#include "daemon/handover/process_state.h"
#include "daemon/holder/accept_process.h"
#include "daemon/io/descriptor_passing.h"
#include "daemon/io/socket_calls.h"

namespace suvi {
namespace {

using enum HolderMessageKind;

// A full queue usually has space again at once. The interval doubles while attempts fail.
constexpr Duration kMinRetryInterval = std::chrono::milliseconds(1);
constexpr Duration kMaxRetryInterval = std::chrono::milliseconds(250);

}  // namespace

uint64_t HolderClient::CreateEntryId() {
  commits_.last_entry_id.Add();
  OrderStores();
  return commits_.last_entry_id.Get();
}

HolderClient::Handle HolderClient::HoldPort(HostPortIndex port, bool is_inherited,
                                            Exporter exporter) {
  Counter& id = commits_.ports[port].base_entry_id;
  if (!is_inherited || id.Get() == 0) id.Set(CreateEntryId());
  return AddEntry(id.Get(), {port, std::move(exporter)});
}

std::pair<FileDescriptor, uint64_t> HolderClient::AcceptConnection(HostPortIndex port,
                                                                   const FileDescriptor& listener) {
  if (!WaitForInput(listener, 0)) return {};
  std::array<const FileDescriptor*, kHolderCount> sockets{};
  for (size_t index = 0; index < kHolderCount; ++index) {
    Channel& channel = channels_[index];
    if (channel.socket.is_open() && SendChanges(channel)) sockets[index] = &channel.socket;
  }
  const uint64_t id = CreateEntryId();
  std::optional<AcceptResult> result;
  if (sockets != decltype(sockets){}) {
    result = AcceptInChildProcess(listener, sockets,
                                  EncodeHolderMessage({kEntry, port, id, EncodeHostIoState({})}),
                                  directory_ / GetStateFileName(switch_name_));
  }
  if (!result) return {suvi::AcceptConnection(listener), id};
  for (size_t index = 0; index < kHolderCount; ++index) {
    if (result->is_held[index]) channels_[index].sent_id = id;
  }
  return {std::move(result->socket), id};
}

HolderClient::Handle HolderClient::HoldConnection(HostPortIndex port, const FileDescriptor& socket,
                                                  uint64_t id) {
  const auto export_socket = [descriptor = socket.get()] {
    HostIoState state;
    state.descriptors.push_back(DuplicateDescriptor(descriptor));
    return state;
  };
  return AddEntry(id, {port, export_socket});
}

HolderClient::Handle HolderClient::AddEntry(uint64_t id, Entry entry) {
  entries_.emplace(id, std::move(entry));
  SendChanges();
  return {this, id};
}

void HolderClient::EraseEntry(uint64_t id) noexcept {
  entries_.erase(id);
  for (Channel& channel : channels_) {
    if (id <= channel.sent_id) channel.erased_ids.push_back(id);
  }
  // The next batch sends it. So the holders keep the ports of a process that ends by an exception.
  deadline_ = TimePoint::min();
}

bool HolderClient::CanHoldConnection(TimePoint now) {
  bool has_holder = false;
  for (Channel& channel : channels_) {
    pollfd entry{channel.socket.get(), POLLOUT};
    if (channel.socket.is_open() && SendChanges(channel) && poll(&entry, 1, 0) > 0 &&
        entry.revents == POLLOUT) {
      congestion_time_ = kNever;
      return true;
    }
    has_holder |= channel.socket.is_open() || channel.is_full;
  }
  if (!has_holder) return true;
  congestion_time_ = std::min(congestion_time_, now);
  is_congested_ = now < congestion_time_ + kMaxCongestionDuration;
  if (is_congested_) deadline_ = std::min(deadline_, now + kMinRetryInterval);
  return !is_congested_;
}

void HolderClient::AddToPoll(PollSet& poll_set) {
  for (Channel& channel : channels_) {
    if (channel.socket.is_open()) poll_set.AddListener(channel.socket, channel.status);
  }
}

void HolderClient::SynchronizeChannels(TimePoint now) {
  const bool is_due = now >= deadline_;
  bool is_complete = true;
  for (size_t index = 0; index < kHolderCount; ++index) {
    Channel& channel = channels_[index];
    if (std::exchange(channel.status.may_have_connection, false) &&
        WaitForInput(channel.socket, 0)) {
      channel = {};
    }
    if (!channel.socket.is_open() && is_due) {
      channel.socket = OpenHolderChannel(directory_, index, {kStore, 0, 0, switch_name_});
      channel.is_full = !channel.socket.is_open() && IsCongestionError(errno);
    }
    is_complete &= channel.socket.is_open() && SendChanges(channel);
  }
  if (is_due) {
    deadline_ = kNever;
    is_congested_ = false;
  }
  if (is_complete || deadline_ != kNever) return;
  const bool is_repeated = now < failure_time_ + 2 * kMaxRetryInterval;
  retry_interval_ = std::clamp(is_repeated ? 2 * retry_interval_ : Duration(), kMinRetryInterval,
                               kMaxRetryInterval);
  failure_time_ = now;
  deadline_ = now + retry_interval_;
}

void HolderClient::SendChanges() noexcept {
  for (Channel& channel : channels_) {
    if (channel.socket.is_open() && !SendChanges(channel) && deadline_ == kNever) {
      deadline_ = TimePoint::min();
    }
  }
}

bool HolderClient::SendChanges(Channel& channel) noexcept try {
  for (; !channel.erased_ids.empty(); channel.erased_ids.pop_back()) {
    if (!SendHolderMessage(channel.socket, {kErase, 0, channel.erased_ids.back()})) return false;
  }
  for (auto next = entries_.upper_bound(channel.sent_id); next != entries_.end(); ++next) {
    const auto& [id, entry] = *next;
    HostIoState state = entry.exporter();
    std::vector<FileDescriptor> descriptors = std::exchange(state.descriptors, {});
    if (!SendHolderMessage(channel.socket, {kEntry, entry.port, id, EncodeHostIoState(state),
                                            std::move(descriptors)})) {
      return false;
    }
    channel.sent_id = id;
  }
  channel.has_sent_end = channel.has_sent_end || SendHolderMessage(channel.socket, {kEnd});
  return channel.has_sent_end;
} catch (const std::exception&) {
  // No descriptor is free for the duplicates.
  return false;
}

}  // namespace suvi

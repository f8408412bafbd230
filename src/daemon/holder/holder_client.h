#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>

#include "daemon/holder/holder_protocol.h"
#include "daemon/io/host_io_state.h"
#include "daemon/io/poll_set.h"
#include "emulation/process_commits.h"

namespace suvi {

// A running ToR's side of holder_protocol.h. It sends each change to both holders, and all entries
// to one that has started anew. No call waits for a holder, so forwarding never depends on one.
class HolderClient {
 public:
  // Returns duplicates of an entry's descriptors, and the rest of the state as its description.
  using Exporter = std::function<HostIoState()>;

  // Erases the entry when it is destroyed. It must not outlive the HolderClient.
  class Handle {
   public:
    Handle() = default;
    Handle(HolderClient* client, uint64_t id) : client_(client, Eraser{id}) {}

    // Zero if the handle is empty.
    [[nodiscard]] uint64_t id() const { return client_ ? client_.get_deleter().id : 0; }

   private:
    struct Eraser {
      void operator()(HolderClient* client) const { client->EraseEntry(id); }
      uint64_t id;
    };

    std::unique_ptr<HolderClient, Eraser> client_{nullptr, Eraser{0}};
  };

  HolderClient(std::filesystem::path directory, std::string switch_name, ProcessCommits& commits)
      : directory_(std::move(directory)), switch_name_(std::move(switch_name)), commits_(commits) {}
  HolderClient(const HolderClient&) = delete;
  HolderClient& operator=(const HolderClient&) = delete;

  // Adds the port's base entry. Unless `is_inherited`, that voids the port's earlier entries.
  [[nodiscard]] Handle HoldPort(HostPortIndex port, bool is_inherited, Exporter exporter);
  // Voids the entries of a port that has no descriptors.
  void VoidPort(HostPortIndex port) { commits_.ports[port].base_entry_id.Set(0); }
  // Returns a waiting client's connection, which the holders already have if they can, and its id.
  // HoldConnection must follow if the socket is open. It waits for a child process to run.
  std::pair<FileDescriptor, uint64_t> AcceptConnection(HostPortIndex port,
                                                       const FileDescriptor& listener);
  // False if AcceptConnection needs no child process.
  [[nodiscard]] bool HasOpenChannel() const {
    return channels_[0].socket.is_open() || channels_[1].socket.is_open();
  }
  // The socket must stay open while the handle exists.
  [[nodiscard]] Handle HoldConnection(HostPortIndex port, const FileDescriptor& socket,
                                      uint64_t id);
  // Whether to accept a connection now. False while the holders run and neither has queue space for
  // it, for at most kMaxCongestionDuration.
  bool CanHoldConnection(TimePoint now);
  // True from such a refusal until the next attempt is due.
  [[nodiscard]] bool is_congested() const { return is_congested_; }

  void AddToPoll(PollSet& poll_set);
  // Call it in each batch. The first call must follow the last inherited entry, because it makes
  // the holders close all others.
  void Synchronize(TimePoint now) {
    if (now >= deadline_ || channels_[0].status.may_have_connection ||
        channels_[1].status.may_have_connection) {
      SynchronizeChannels(now);
    }
  }
  // When Synchronize has work to do.
  [[nodiscard]] TimePoint deadline() const { return deadline_; }

  static constexpr Duration kMaxCongestionDuration = std::chrono::seconds(1);

 private:
  struct Entry {
    HostPortIndex port;
    Exporter exporter;
  };

  // To one holder.
  struct Channel {
    FileDescriptor socket;
    // The holder sends nothing, so the socket is readable only at its end.
    ListenerStatus status;
    // The entries up to this one have been sent.
    uint64_t sent_id = 0;
    bool has_sent_end = false;
    std::vector<uint64_t> erased_ids;
    // The holder runs, but its queue is full.
    bool is_full = false;
  };

  uint64_t CreateEntryId();
  Handle AddEntry(uint64_t id, Entry entry);
  void EraseEntry(uint64_t id) noexcept;
  void SynchronizeChannels(TimePoint now);
  // Sends what the open channels lack, and schedules another attempt if that fails.
  void SendChanges() noexcept;
  // Returns false if some remain.
  bool SendChanges(Channel& channel) noexcept;

  TimePoint deadline_ = TimePoint::min();
  bool is_congested_ = false;
  std::array<Channel, kHolderCount> channels_;
  std::filesystem::path directory_;
  std::string switch_name_;
  ProcessCommits& commits_;
  std::map<uint64_t, Entry> entries_;
  // Of the last SynchronizeChannels that failed, and until the attempt after it.
  TimePoint failure_time_;
  Duration retry_interval_{};
  // Since when CanHoldConnection has found no queue space.
  TimePoint congestion_time_ = kNever;
};

}  // namespace suvi

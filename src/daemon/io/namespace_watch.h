#pragma once

#include <array>
#include <functional>
#include <future>

#include "base/units.h"
#include "daemon/io/network_namespace.h"

namespace suvi {

struct UnsentPackets {
  bool operator==(const UnsentPackets&) const = default;

  // The unacknowledged bytes that closed TCP sockets have for the fabric.
  uint64_t closing_tcp_size = 0;
  uint64_t qdisc_packet_count = 0;
};

// For the namespace and the device of `record`. Zero if the namespace is gone.
UnsentPackets CountUnsentPackets(const TapRecord& record);

// Finds out when an attached namespace has lost its last process, descriptor, bound socket and name
// other than the fabric's. The kernel would then destroy it, but for that name and the open TAP
// device.
class NamespaceWatch {
 public:
  // `namespace_file` is closed if the namespace is gone. An abandoned one is kept while its
  // queues hold packets, and until its closed TCP sockets make no progress for `drain_timeout`.
  NamespaceWatch(const TapRecord& record, FileDescriptor namespace_file,
                 Duration drain_timeout = {});

  // Always false for a namespace that the fabric has created, and if /proc hides processes.
  bool IsAbandoned();
  // The last IsAbandoned was false only because processes exited too often during its search.
  [[nodiscard]] bool is_inconclusive() const { return is_inconclusive_; }
  // Checks at most once a second. Returns true when it has removed the fabric's name, and the
  // device of a named namespace, so that a sender that it has missed gets an error.
  // `has_port_input` tells whether frames that have left the qdiscs still wait.
  bool ReleaseIfAbandoned(TimePoint now, const std::function<bool()>& has_port_input);
  // While it is true, the destructor blocks.
  [[nodiscard]] bool IsChecking() const { return IsRunning(status_) || IsRunning(deletion_); }

 private:
  struct Status {
    bool is_abandoned = false;
    UnsentPackets unsent;
  };

  // A device and an inode.
  using FileId = std::pair<dev_t, ino_t>;

  template <typename Result>
  static bool IsRunning(const std::future<Result>& result) {
    return result.valid() && result.wait_for(Duration::zero()) == std::future_status::timeout;
  }
  static std::optional<FileId> ReadFileId(const std::filesystem::path& path);
  [[nodiscard]] bool IsReference(const std::filesystem::path& path) const;
  [[nodiscard]] bool HasOtherMount() const;
  // Also true if processes exit too often for a conclusive search.
  bool MayHaveThread();
  // Whether a process outside it has its descriptor, or one of its bound sockets.
  bool MayHaveDescriptor();
  // Takes tens of milliseconds, so it runs on a thread.
  Status ReadStatus();

  TapRecord record_;
  // Open until an attached namespace is released.
  FileDescriptor namespace_file_;
  std::filesystem::path own_path_;
  // The process or name that held the namespace at the last check, so that most need no search.
  std::filesystem::path reference_path_;
  // Of the namespace's file, and of its /proc/PID/net/dev. Unlike /proc/PID/ns/net, that identifies
  // a process's namespace without CAP_SYS_PTRACE.
  std::array<std::optional<FileId>, 2> file_ids_;
  bool is_inconclusive_ = false;
  TimePoint next_check_time_;
  Duration drain_timeout_;
  // It falls by one interval with each check in which TCP has made no progress, so a pause of the
  // switch does not use it up. Progress restores it.
  Duration remaining_drain_time_;
  uint64_t closing_tcp_size_ = 0;
  // While it is valid, its thread owns reference_path_ and is_inconclusive_.
  std::future<Status> status_;
  std::future<void> deletion_;
};

}  // namespace suvi

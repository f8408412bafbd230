#pragma once

#include <netinet/in.h>

#include <array>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "base/receive_arena.h"
#include "base/switch_counters.h"
#include "base/system_time.h"
#include "core/config/switch_config.h"
#include "core/switch/switch_output.h"
#include "daemon/io/carrier_watch.h"
#include "daemon/io/poll_set.h"
#include "daemon/io/send_queue.h"

namespace suvi {

// The UDP sockets of a switch's links, all bound to its one endpoint.
//
// One socket suffices if net.core.rmem_max lets it hold what the links deliver in a dead interval.
// Otherwise the links are spread over an SO_REUSEPORT group, whose BPF program selects the socket
// by the port index in the datagram, so that each link keeps its order.
//
// Datagrams that wait for ARP count against their socket's send buffer, and two dead machines fill
// a stock one. So with a neighbor on another machine, each link sends on a socket of its own.
//
// One more socket of the group receives the deferrable datagrams, so that an idle
// switch can wait for packets without waking up for each probe. The top bit of the port index marks
// them between the two ends' sockets. The last one receives the heartbeats, which so never wait
// behind data.
//
// The group's program costs the sender a tenth of a datagram's CPU time; see
// journal/kernel-time.md. So the other datagrams of a *direct* link, whose ends have one loopback
// address, go to the same UDP port of a second loopback address. That needs no group if one socket
// suffices. If all links are direct, the group's first socket takes all but the heartbeats.
class LinkSockets {
 public:
  using DatagramHandler = std::function<void(PortIndex, Bytes, TimePoint arrival_time)>;
  using ProgressHandler = std::function<void(TimePoint)>;
  // Returns the reply, if any, to a hello from an address and port at which no neighbor is.
  using StrayHelloHandler =
      std::function<std::optional<std::vector<uint8_t>>(Bytes, MachineAddress source)>;
  using UnixClock = Duration (*)();

  // `config` and `ignored_datagrams` must outlive the object. `max_buffer_size` limits SO_RCVBUF
  // as net.core.rmem_max does. `get_unix_time` reads the clock of the kernel's timestamps.
  LinkSockets(const SwitchConfig& config, ReasonCounters<IgnoreReason>& ignored_datagrams,
              int max_buffer_size = 64 << 20, UnixClock get_unix_time = GetUnixTime);
  LinkSockets(const LinkSockets&) = delete;
  LinkSockets& operator=(const LinkSockets&) = delete;

  // Those that receive records.
  [[nodiscard]] size_t socket_count() const {
    return direct_sockets_.empty() ? receive_socket_count_ : direct_sockets_.size();
  }

  void SetStrayHelloHandler(StrayHelloHandler handler) {
    stray_hello_handler_ = std::move(handler);
  }
  // Calls `change_config`, which may replace a remote neighbor's endpoint by another remote one.
  void UpdateNeighbors(const std::function<void()>& change_config);

  void AddToPoll(PollSet& poll_set);
  // True if the last poll found a datagram.
  [[nodiscard]] bool HasInput() const;
  // Passes every neighbor's datagram that arrived before `now` to `handler`. The poll set must have
  // been polled at or after `now`. `on_progress` gets the time of each receive call.
  void ReceiveDatagrams(
      TimePoint now, ReceiveArena& arena, const DatagramHandler& handler,
      const ProgressHandler& on_progress = [](TimePoint) {});
  // Datagrams that the kernel refuses, or that have no carrier, are counted and lost, as on a wire.
  // `is_link_up` confirms the next hop's ARP entry. Otherwise the kernel's periodic check can fall
  // into an outage, and its retries, one a second, then lengthen that outage.
  void SendDatagrams(PortIndex port, DatagramBatch batch, bool is_link_up = false);
  // Until this call, SendDatagrams may hold back the datagrams to this machine.
  void FlushDatagrams() {
    if (local_queue_) local_queue_->Flush();
  }
  // Whether no process has the neighbor's socket. Always false if it belongs to another kernel.
  [[nodiscard]] bool IsNeighborGone(PortIndex port) const;

  // Those that the calls below use.
  [[nodiscard]] std::vector<int> ListHeartbeatDescriptors() const;
  // One other thread may use these three, and never waits for the calls above. They count nothing.
  [[nodiscard]] const FileDescriptor& heartbeat_socket() const { return heartbeat_socket_; }
  // Stops after the first system call that ends past `deadline`. Returns the number of datagrams
  // that came from no neighbor.
  size_t ReceiveHeartbeats(TimePoint deadline, const DatagramHandler& handler);
  void SendHeartbeats(PortIndex port, Bytes datagrams);
  // Whether more than a few datagrams of the remote link `port` still wait in this machine.
  [[nodiscard]] bool HasSendBacklog(PortIndex port) const;

 private:
  static constexpr size_t kReceiveSlotCount = ReceiveArena::kSlotCount;

  struct Socket {
    FileDescriptor descriptor;
    PollEvents events = 0;
    // The kernel's count of dropped datagrams, as far as it has been added to ignored_datagrams_.
    uint32_t drop_count = 0;
  };

  struct ReceiveSlot {
    iovec buffer;
    sockaddr_in source;
    alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(int)) +
                                             CMSG_SPACE(sizeof(uint32_t))> control;
  };

  void OpenSockets(int max_buffer_size);
  void OpenDirectSockets(size_t count, int buffer_size);
  [[nodiscard]] const FileDescriptor& GetSendSocket(PortIndex port) const {
    return sockets_[1 + port % (sockets_.size() - 1)].descriptor;
  }
  static msghdr MakeReceiveMessage(ReceiveSlot& slot);
  // Makes one receive call. Returns true if more datagrams from before `now` may be waiting.
  bool ReadSocket(Socket& socket, TimePoint now, Duration unix_now, ReceiveArena& arena,
                  const DatagramHandler& handler, const ProgressHandler& on_progress);
  [[nodiscard]] std::optional<PortIndex> FindPort(Bytes datagram, const sockaddr_in& source) const;
  void DispatchDatagram(Bytes datagram, const sockaddr_in& source, TimePoint arrival_time,
                        const DatagramHandler& handler);
  [[nodiscard]] Endpoint GetNeighborEndpoint(size_t port) const {
    const uint64_t value = neighbor_endpoints_[port].Get();
    return {static_cast<MachineAddress>(value >> 16), static_cast<uint16_t>(value)};
  }
  void AnswerStrayHello(Bytes datagram, const sockaddr_in& source);
  [[nodiscard]] bool HasCarrier(PortIndex port, bool may_wait);

  const SwitchConfig& config_;
  ReasonCounters<IgnoreReason>& ignored_datagrams_;
  UnixClock get_unix_time_;
  // By port: the address in the high bits, and the UDP port in the low 16. Both threads read them.
  std::vector<SharedValue<uint64_t>> neighbor_endpoints_;
  StrayHelloHandler stray_hello_handler_;
  // Only if the underlay has ARP.
  std::optional<CarrierWatch> carrier_watch_;
  std::mutex carrier_mutex_;
  // The first is the probe socket, and the next receive_socket_count_ also receive.
  std::vector<Socket> sockets_;
  std::vector<Socket> direct_sockets_;
  // Those of both that receive, in that order.
  std::vector<Socket*> receive_sockets_;
  FileDescriptor heartbeat_socket_;
  TimePoint heartbeat_receive_time_ = GetMonotonicTime();
  size_t receive_socket_count_ = 1;
  // Bounds the work of one batch even if the wall clock steps forward under a flood.
  size_t max_receive_call_count_ = 0;
  TimePoint previous_receive_time_;
  // For the links that are not remote, if there are any. It has the socket of the first.
  std::optional<SendQueue> local_queue_;

  std::array<uint8_t, 1024> probe_buffer_{};
  std::array<ReceiveSlot, kReceiveSlotCount> slots_{};
  std::array<mmsghdr, kReceiveSlotCount> messages_{};
};

}  // namespace suvi

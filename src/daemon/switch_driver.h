#pragma once

#include <sys/auxv.h>

#include <memory>
#include <optional>
#include <vector>

#include "daemon/control/control_server.h"
#include "daemon/handover/process_state.h"
#include "daemon/heartbeat_thread.h"
#include "daemon/holder/holder_client.h"
#include "daemon/io/host_port_factory.h"
#include "daemon/io/host_port_io.h"
#include "daemon/io/link_sockets.h"
#include "daemon/io/neighbor_watch.h"
#include "daemon/io/port_storage.h"
#include "daemon/port_reload.h"
#include "emulation/emulated_switch.h"

namespace suvi {

// Drives an EmulatedSwitch from sockets and the monotonic clock, in one thread beside the
// HeartbeatThread. The working directory must be the run directory.
class SwitchDriver final : private SwitchOutput {
 public:
  // `config` must outlive the object, which changes its live fields on request.
  SwitchDriver(SwitchConfig& config, SharedState state, CustodyMemory* custody_memory,
               ProcessState inherited_state);

  // Runs batches until a signal or a handover ends the process.
  [[noreturn]] void Run();

 private:
  struct HostAttachment {
    std::unique_ptr<HostPortIo> port;
    // What the core was last told.
    uint64_t connection_id = 0;
    // Until it is finished. A control connection shares it.
    std::shared_ptr<PortReload> reload;
    // While the port has a TAP device.
    HolderClient::Handle held_device;
    // The SourcePermits::step_count at the port's last MarkInput.
    uint64_t marked_step_count = 0;
  };

  struct WakeUp {
    TimePoint time;
    // Set if a timer caused it.
    std::optional<Duration> delay;
  };

  [[nodiscard]] PortStorage GetPortStorage(HostPortIndex port);
  std::unique_ptr<HostPortIo> OpenPort(HostPortIndex port, bool is_start,
                                       HostIoState inherited_state = {});
  void HoldDevice(HostAttachment& host, HostPortIndex port, bool is_inherited);
  std::vector<HostAttachment> OpenHostPorts(ProcessState& inherited_state);
  [[nodiscard]] std::bitset<kMaxHostsPerRack> ListKeptConnections() const;

  void ListWorkingSet();
  // Returns at the start of the next batch, with the poll results for that time.
  WakeUp WaitForBatch(TimePoint deadline);
  // Returns the next deadline.
  TimePoint RunBatch(TimePoint now);
  void ReportConnection(HostPortIndex port, uint64_t connection_id);
  // Returns true if it stopped early to keep the batch in the cache.
  bool ReadHostPorts();
  // Reads one quantum, and returns its cache footprint.
  size_t ReadFrames(HostPortIndex port);
  [[nodiscard]] bool HasPendingHostWork() const;

  void HandleRequest(const nlohmann::json& request, ControlConnection& connection);
  // Only a request that a query may carry. Throws InputError for any other.
  nlohmann::json AnswerReadOnlyRequest(const nlohmann::json& request);
  // Returns the next deadline.
  TimePoint ServeQueries(TimePoint now);
  // Returns false, and changes nothing, if the configuration needs a new process.
  bool Reconfigure();
  void UpdatePortPrefixes();
  std::optional<std::vector<uint8_t>> AnswerStrayHello(Bytes datagram, MachineAddress source);
  nlohmann::json ExchangeEchoes(const nlohmann::json& request);
  // Once a prefix has moved; see SourcePermits.
  void RecordInputEnds();
  [[nodiscard]] std::string FindRemovalObstacle(size_t kept_port_count) const;
  void ReloadHostPort(HostPortIndex port, ControlConnection& connection);
  void RequireNoStreamClient(HostPortIndex port) const;
  // As PortReload::Replacer.
  std::unique_ptr<HostPortIo> ReplaceHostPort(HostPortIndex port, HostIoState state);
  void AdvanceReloads();
  [[nodiscard]] bool HasClosingPort() const;
  // Returns only if the successor on `connection` does not take over.
  void HandOver(ControlConnection& connection, Duration ready_timeout);

  void SendDatagrams(PortIndex port, const DatagramBatch& batch) override;
  void FlushDatagrams() override { links_.FlushDatagrams(); }
  [[nodiscard]] bool IsNeighborGone(PortIndex port) override { return links_.IsNeighborGone(port); }
  [[nodiscard]] bool IsCapturing() const override { return control_.is_capturing(); }
  void CaptureRecord(PortIndex port, bool is_outgoing, Bytes record) override;
  size_t WriteFrames(HostPortIndex port, std::span<const iovec> frames) override;
  [[nodiscard]] bool HasUnreadFrames(HostPortIndex port) const override {
    return hosts_[port].port->HasUnreadFrames();
  }
  void CaptureFrame(HostPortIndex port, bool is_outgoing, Bytes frame, size_t packet_count);
  void CaptureBytes(CapturePoint point, bool is_outgoing, Bytes bytes);

  SwitchConfig& config_;
  SharedState state_;
  // The UDP endpoint is bound first: if another process has it, its Unix sockets stay intact.
  LinkSockets links_;
  // It runs from here on, so that a slow recovery does not make the neighbors remove the links.
  HeartbeatThread heartbeat_;
  HolderClient holders_{".", config_.name, state_.process_commits()};
  std::vector<HostAttachment> hosts_;
  ControlServer control_;
  NeighborWatch neighbors_{config_, state_.counters()};
  // Last, because its constructor increments start_count, which signals readiness.
  EmulatedSwitch core_;

  QueryRelay& queries_ = core_.queries();
  PollSet poll_set_;
  WorkingSet working_set_;
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const void* vdso_address_ = reinterpret_cast<const void*>(getauxval(AT_SYSINFO_EHDR));
  // The hosts that have a reload.
  size_t reload_count_ = 0;
  // The last SourcePermits::step_count for which each port has an input end.
  uint64_t recorded_step_count_ = 0;
  // A command has given the core work in this batch, after it had returned its deadline.
  bool needs_next_batch_ = false;
  // The core's prefixes, until config_ has them too.
  std::optional<std::vector<HostPrefix>> next_prefixes_;
  // The hellos from unknown sources that may still be checked before stray_hello_refill_time_.
  size_t stray_hello_budget_ = 0;
  TimePoint stray_hello_refill_time_;
};

}  // namespace suvi

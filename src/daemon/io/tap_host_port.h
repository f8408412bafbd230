#pragma once

#include "base/switch_counters.h"
#include "core/config/switch_config.h"
#include "daemon/io/device_refresher.h"
#include "daemon/io/device_watch.h"
#include "daemon/io/frame_coalescer.h"
#include "daemon/io/host_port_io.h"
#include "daemon/io/mac_announcer.h"
#include "daemon/io/namespace_watch.h"
#include "daemon/io/tap_credits.h"
#include "daemon/io/tap_loss_account.h"
#include "daemon/io/tap_pacer.h"
#include "daemon/io/tap_queue_reader.h"

namespace suvi {

// A host port on a persistent TAP device. It is the host's NIC: it exchanges large TCP segments
// with the kernel, and ordinary frames with the switch. It is connected until the device is
// deleted or its container exits, except while its bridge does not forward. An interface that the
// host sets down and up again, or gives another MAC address, is a new connection. The port follows
// its device into other namespaces.
class TapHostPort final : public HostPortIo {
 public:
  // `config` must outlive the port.
  TapHostPort(const TapRecord& record, const SwitchConfig& config, const PortStorage& storage,
              FlowFilter can_accept_flow, HostIoState inherited_state = {},
              RunPolicy run_policy = {});
  TapHostPort(const TapHostPort&) = delete;
  TapHostPort& operator=(const TapHostPort&) = delete;
  ~TapHostPort() override;

  // Makes the constructor's calls that wait for the kernel's RTNL lock, on any thread. Returns the
  // constructor's `inherited_state`.
  static HostIoState OpenDevice(const TapRecord& record, const SwitchConfig& config,
                                HostPortIndex port);

  void AddToPoll(PollSet& poll_set, ClassSet readable_classes) override;
  void BeginBatch(TimePoint now) override;
  [[nodiscard]] bool is_tap() const override { return true; }
  [[nodiscard]] bool has_tap_device() const override { return device_ != nullptr; }
  [[nodiscard]] uint64_t connection_id() const override {
    const bool is_activating = monitor_ && monitor_->announcer.is_activating();
    return device_ && is_forwarding_ && !is_activating ? connection_id_ : 0;
  }
  [[nodiscard]] bool HasBufferedFrame(ClassSet /*readable_classes*/) const override {
    return input_->HasAcceptedFlow() || (reader_ && reader_->HasReadableQueue());
  }
  [[nodiscard]] size_t GetMaxUnreadSize() const override;
  void MarkInput() override;
  std::optional<size_t> FindMarkedInputEnd() override;
  // The FlowFilter decides which classes are readable.
  std::optional<Bytes> ReadFrame(ClassSet readable_classes) override;
  void FinishReading() override;
  void PeekFrames(TimePoint now, const std::function<void(Bytes)>& visit) override;
  [[nodiscard]] TimePoint input_time() const override {
    return std::max(input_->last_push_time(), earliest_input_time_);
  }
  [[nodiscard]] size_t input_packet_count() const override { return input_->last_packet_count(); }
  [[nodiscard]] bool IsInputStale() const override { return is_input_stale_; }
  size_t WriteFrames(std::span<const iovec> frames) override;
  bool PollClose() override;
  [[nodiscard]] bool IsClosing() const override { return final_counts_.valid(); }
  [[nodiscard]] bool IsInUse() const override { return device_ || !input_->empty(); }
  [[nodiscard]] HostIoState ExportState() const override;

 private:
  // All that is bound to the device's present namespace and index.
  struct Monitor {
    DeviceWatch watch;
    MacAnnouncer announcer;
    DeviceRefresher refresher;
    QdiscDropReader drop_reader;
    // Only outside the record's namespace, which the monitor's sockets must not keep alive.
    NamespaceWatch namespace_watch;
    BackgroundTask<bool> steering_task;
    // Only if the device needs them to pause.
    std::optional<TapCredits> credits;
    // Only for a user's device that has the fabric's qdisc.
    std::optional<TapPacer> pacer;
  };

  // What a device and its qdiscs held when they were closed.
  struct FinalCounts {
    TransmitStatistics statistics;
    uint64_t frame_count = 0;
  };

  // Does nothing if the device is not, or no longer, at `location`.
  void CreateMonitor(DeviceLocation location);
  void BeginLocating(TimePoint now);
  // Decides the read or write in which the previous process was killed, by the device's counters.
  // Returns them, except after a handover.
  std::optional<TransmitStatistics> ResolveInterruptedCalls(const HostIoState& state);
  void BeginConnection(TimePoint now);
  void ReadDeviceChanges();
  void HandleDeviceChanges(TimePoint now);
  void ReadDevice();
  // A FrameCoalescer::Writer.
  bool WriteDevice(std::span<const iovec> pieces);
  // True if the device's queues may have frames. Only ReadFrame moves them to the port.
  [[nodiscard]] bool HasDeviceInput() const;
  [[nodiscard]] bool HasInput() const { return HasDeviceInput() || !input_->empty(); }
  void CountKernelDrops();
  void UpdateSteering();
  // Closing waits for the kernel's RTNL lock, which the end of a namespace holds for up to seconds.
  void BeginClose();
  void FinishClose();
  void FinishCloseIfReady();

  const SwitchConfig& config_;
  PortStorage storage_;
  // Of the record; empty for a `taps` device.
  std::string namespace_id_;
  std::unique_ptr<TapDevice> device_;
  NamespaceWatch namespace_watch_;
  // Null while the device's location is unknown.
  std::unique_ptr<Monitor> monitor_;
  std::future<DeviceLocation> new_location_;
  // Of the next attempt to locate the device, and the wait after it.
  TimePoint locate_time_;
  Duration locate_interval_{};
  DeviceWatch::Changes changes_;
  PollEvents events_ = 0;
  // The switch took no class at the last poll.
  bool is_input_paused_ = false;
  uint64_t connection_id_ = 1;
  // Frames that were read before it may have an earlier device's MAC address.
  TimePoint connection_time_;
  // As of the last monitor.
  MacAddress device_mac_{};
  bool is_forwarding_ = true;
  // Frames that were written since the device was last known to forward.
  uint64_t unverified_frame_count_ = 0;
  bool is_input_stale_ = false;

  // Constructed last: if a reload fails, the earlier port goes on with the same storage.
  std::unique_ptr<TapInputQueue> input_;
  std::optional<TapQueueReader> reader_;
  TakenFrameLog taken_frames_{FileDescriptor()};
  // What UpdateSteering has last compared with the device's program.
  std::optional<ClassPlan> steered_classes_;
  // See MarkInput: for each queue, the TapQueueReader's count that includes all marked frames, and
  // then the store's serial that follows them.
  std::array<uint64_t, kTapQueueCount> marked_counts_{};
  std::optional<uint64_t> marked_serial_;
  TimePoint batch_time_;
  // The link carries queued frames while a batch is late, but not while backpressure holds them or
  // the switch is paused: this is the previous batch's time, at most kMaxLateness or one probe
  // period ago.
  TimePoint earliest_input_time_;
  Rate rate_;
  // When the frames that ReadFrame has returned will have crossed the link.
  TimePoint link_time_;
  // kNever if input_ has released its memory since the last read.
  TimePoint memory_release_time_ = kNever;

  FrameCoalescer output_;
  bool is_output_blocked_ = false;
  bool is_interface_down_ = false;

  std::optional<TapLossAccount> loss_account_;
  std::optional<SentFrameCounts> checked_counts_;
  bool needs_drop_check_ = true;
  // Frames were missing at the last check.
  bool needs_synchronization_ = false;
  // The sum of the device's and its qdiscs' counters, which can restart from zero.
  uint64_t kernel_drop_count_ = 0;
  TimePoint next_drop_check_time_;
  std::future<FinalCounts> final_counts_;
};

}  // namespace suvi

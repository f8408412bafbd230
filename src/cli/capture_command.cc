// `suvi capture`: a host port's frames, or a link's IP packets, as a pcap file.
#include <fmt/format.h>
#include <pcap/pcap.h>
#include <unistd.h>

#include "base/system_time.h"
#include "cli/fabric_command.h"
#include "cli/output_guard.h"
#include "cli/stop_signals.h"
#include "management/client/capture_client.h"
#include "management/topology/name_index.h"

namespace suvi {
namespace {

constexpr int kSnapshotLength = 262144;
constexpr Duration kPollInterval = std::chrono::milliseconds(100);
// Bounds the wait for the backlog of a switch that is paused.
constexpr Duration kEndTimeout = std::chrono::seconds(5);

class PcapWriter {
 public:
  // The `path` "-" means standard output.
  PcapWriter(const std::string& path, int link_type)
      : handle_(pcap_open_dead_with_tstamp_precision(link_type, kSnapshotLength,
                                                     PCAP_TSTAMP_PRECISION_NANO),
                pcap_close),
        dumper_(pcap_dump_open(handle_.get(), path.c_str()), pcap_dump_close) {
    if (!dumper_) throw OperationError(pcap_geterr(handle_.get()));
  }

  void WritePacket(Duration unix_time, Bytes packet) {
    const timespec time = ToTimespec(unix_time);
    const auto size = static_cast<bpf_u_int32>(packet.size());
    const pcap_pkthdr header{.ts = {time.tv_sec, time.tv_nsec}, .caplen = size, .len = size};
    pcap_dump(reinterpret_cast<u_char*>(dumper_.get()), &header, packet.data());
  }

  void Flush() {
    const bool has_failed =
        pcap_dump_flush(dumper_.get()) != 0 || std::ferror(pcap_dump_file(dumper_.get())) != 0;
    CheckSystemCall(has_failed ? -1 : 0, "write the capture");
  }

 private:
  std::unique_ptr<pcap_t, decltype(&pcap_close)> handle_;
  std::unique_ptr<pcap_dumper_t, decltype(&pcap_dump_close)> dumper_;
};

// Returns the local switch that sees `target`, and the point on it.
std::pair<SwitchId, CapturePoint> FindCapturePoint(const Fabric& fabric,
                                                   const std::string& target) {
  const NameIndex names(fabric.topology());
  // An IPv6 address has at least two.
  if (std::ranges::count(target, ':') != 1) {
    const HostLocation host = GetHostLocation(fabric.topology(), names.GetHost(target));
    if (fabric.IsLocal(host.rack)) return {host.rack, {.is_host_port = true, .port = host.port}};
  } else {
    const LinkReference reference = names.GetLink(target);
    for (const SwitchId id : {reference.from, reference.to}) {
      if (!fabric.IsLocal(id)) continue;
      const auto port = fabric.FindPort(id, id == reference.from ? reference.to : reference.from);
      if (port) return {id, {.port = *port}};
      throw OperationError(
          fmt::format("{} does not have that link while `suvi apply` is unfinished",
                      fabric.topology().switches[id].name));
    }
  }
  throw InputError(fmt::format("{} is on another machine", Quote(target)));
}

class CaptureCommand : public FabricCommand {
 public:
  explicit CaptureCommand(CLI::App& app) : FabricCommand(app) {
    app.add_option("TARGET", target_, "A host index or address, or a link A:B")->required();
    app.add_option("-w,--output", output_path_, "The pcap file; default: standard output");
    AddIntegerOption(app, "-c,--count", max_packet_count_, 1, UINT32_MAX,
                     "Stop after this many packets");
    AddDurationOption(app, "--duration", duration_, "Stop after this time");
  }

 private:
  void RunOnFabric(const Fabric& fabric) override {
    if (output_path_ == "-" && isatty(STDOUT_FILENO) != 0) {
      throw InputError("standard output is a terminal; give --output FILE, or pipe to tshark -r -");
    }
    RefuseToReplaceResult("--output", output_path_);
    const auto [id, point] = FindCapturePoint(fabric, target_);
    if (const SwitchState state = fabric.GetProcessStatus(id).state;
        state != SwitchState::kRunning) {
      throw OperationError(
          fmt::format("{} is {}", fabric.topology().switches[id].name, GetName(state)));
    }
    CaptureClient client(fabric.directory(), fabric.labels().GetLabel(id), point);
    PcapWriter writer(output_path_, point.is_host_port ? DLT_EN10MB : DLT_RAW);
    writer.Flush();
    StopSignals stop_signals;
    fmt::print(stderr, "capturing {} at {}\n", target_, fabric.topology().switches[id].name);

    const TimePoint end_time = duration_ ? GetMonotonicTime() + *duration_ : kNever;
    uint64_t packet_count = 0;
    const auto write_packet = [&](Duration unix_time, Bytes packet) {
      if (packet_count == max_packet_count_) return;
      writer.WritePacket(unix_time, packet);
      ++packet_count;
    };
    bool is_open = true;
    while (is_open && !stop_signals.IsStopRequested() && packet_count < max_packet_count_ &&
           GetMonotonicTime() < end_time) {
      is_open =
          client.ReadPackets(std::min(kPollInterval, end_time - GetMonotonicTime()), write_packet);
      writer.Flush();
    }
    const bool is_complete = packet_count == max_packet_count_ ||
                             (is_open && client.ReadRemainingPackets(kEndTimeout, write_packet));
    writer.Flush();
    fmt::print(stderr, "{} packets captured, {}{} {} missed\n", packet_count,
               is_complete ? "" : "at least ", client.missed_count(),
               point.is_host_port ? "frames" : "packets");
    if (!is_open) throw OperationError("the switch ended the capture");
  }

  std::string target_;
  std::string output_path_ = "-";
  uint64_t max_packet_count_ = UINT64_MAX;
  std::optional<Duration> duration_;
};

const CommandRegistration<CaptureCommand> kRegistration(
    CommandGroup::kInspection, "capture", "Write a host port's or a link's packets as pcap");

}  // namespace
}  // namespace suvi

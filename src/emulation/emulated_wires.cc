#include "emulation/emulated_wires.h"

#include "core/wire/ip_packet.h"
#include "core/wire/probe_record.h"
#include "emulation/header_sampling.h"

namespace suvi {
namespace {

// About 12 hours. It keeps a neighbor's value from overflowing a Duration.
constexpr uint64_t kMaxEchoDelayTicks = uint64_t{1} << 40;
// This much output to hosts pays for a batch beyond the budget. A stock Linux socket holds more.
constexpr size_t kHostOutputPerBatch = 128 << 10;

}  // namespace

EmulatedWires::EmulatedWires(const SwitchConfig& config, SharedState state, SwitchOutput& output,
                             SwitchScheduler& scheduler, uint64_t seed)
    : config_(config),
      state_(state),
      output_(output),
      scheduler_(scheduler),
      random_(seed),
      timing_(config, state),
      recorder_(config, state),
      waits_(config, state) {}

void EmulatedWires::BeginBatch(TimePoint now, Duration elapsed, const SwitchLimits& limits) {
  now_ = now;
  host_output_size_ = 0;
  if (elapsed > kColdCacheGap && !config_.ports.empty()) {
    const size_t count = config_.ports.size();
    PrefetchElements(std::span(&state_.GetWireControl(0), count));
    PrefetchElements(std::span(&state_.GetWireCounters(0), count));
    PrefetchElements(std::span(state_.counters().links).first(count));
    timing_.PrefetchLinks();
  }
  observes_routed_records_ = output_.IsCapturing();
  recorder_.BeginBatch(now);
  waits_.BeginBatch(now);
  timing_.BeginBatch(now, elapsed, limits);
  hold_time_ = timing_.GetHoldTime();
  for (size_t port = 0; port < delivery_pacers_.size(); ++port) {
    if (delivery_pacers_[port].IsSampleDue(now))
      delivery_pacers_[port].RecordSample(now, output_.HasUnreadFrames(port),
                                          limits.batch_interval);
  }
}

bool EmulatedWires::DeferRecord(RoutedRecord record, TimePoint ready_time, PacketPool& pool) {
  const TimePoint due_time = deferred_records_.GetDueTime(record, ready_time);
  if (due_time <= now_) return false;
  if (!deferred_records_.Push(record, due_time, pool)) {
    state_.counters().ignored_datagrams[IgnoreReason::kWireOverflow].Add();
  }
  return true;
}

void EmulatedWires::HoldRecord(PortIndex port, Bytes record, TimePoint ready_time) {
  if (!timing_.HoldRecord(port, record, ready_time)) {
    state_.counters().ignored_datagrams[IgnoreReason::kWireOverflow].Add();
  }
}

PortStatus EmulatedWires::GetPortStatus(PortIndex port) const {
  const StaggeredWaits waits = scheduler_.GetStaggeredWaits(port);
  return {timing_.GetLinkRate(port), timing_.GetLinkBudget(port),
          state_.GetWireControl(port).is_drained.Get(now_), waits.current, waits.next};
}

Duration EmulatedWires::GetBatchingWait(PortIndex port, Duration round_trip, bool is_probe_due) {
  const Duration delay(state_.GetWireControl(port).delay_ns.Get());
  const Duration wait = scheduler_.GetSendWait(port, round_trip - 2 * delay, is_probe_due);
  timing_.SetLinkSpacing(port, scheduler_.GetSendSpacing(port));
  return wait;
}

// The batch's input and the earlier links' output have evicted these, and the first record would
// miss them one after another.
void EmulatedWires::PrefetchSendState(PortIndex port) const {
  timing_.PrefetchLink(port);
  waits_.PrefetchLink(port);
  PrefetchLine(&state_.GetWireCounters(port));
  PrefetchLine(&state_.GetWireControl(port));
  PrefetchLine(state_.GetSendTimes(port).data());
}

[[gnu::flatten]] void EmulatedWires::ScheduleRecord(PortIndex port, Packet& packet) {
  timing_.ScheduleRecord(port, packet);
  if (RoutedRecord(packet.output()).is_data()) CountDataRecord(port, packet);
}

void EmulatedWires::CountDataRecord(PortIndex port, const Packet& packet) {
  const RoutedRecord record(packet.output());
  RackSendTime& send_time = state_.GetSendTimes(port)[record.destination_rack()];
  PrefetchLine(&send_time);
  due_send_times_.push_back(&send_time);
  state_.GetWireCounters(port).tx_data_packets.Add(record.packet_count());
  waits_.RecordSend(port, packet);
  if (IsSampled(GetSamplingKey(record), config_.settings.wire_sample_interval)) {
    SampleHeader(packet, record);
  }
}

void EmulatedWires::ObserveRecord(PortIndex port, bool is_outgoing, Bytes record) {
  if (observes_routed_records_) output_.CaptureRecord(port, is_outgoing, record);
  if (GetRecordType(record) != RecordType::kProbe) return;
  const std::optional<Probe> probe = ParseProbe(record);
  if (!probe) return;
  if (is_outgoing) {
    recorder_.RecordProbe(port, probe->times.timestamp);
  } else {
    recorder_.RecordEcho(port, probe->times.echo,
                         ProbeTicks(probe->times.echo_delay % kMaxEchoDelayTicks));
  }
}

void EmulatedWires::SampleHeader(const Packet& packet, RoutedRecord record) {
  const std::optional<DataRecord> data = ParseDataRecord(record);
  if (!data) return;
  const size_t count = std::min(record.visited_count(), HeaderSample::kMaxVisitedCount);
  const uint64_t part_index = data->header.part ? data->header.part->index : 0;
  HeaderSample sample{.time = now_,
                      .sequence = data->header.sequence,
                      .transmit_timestamp = data->header.timestamp | part_index << 56,
                      .ingress_incarnation = data->header.ingress_incarnation,
                      .flow_hash = data->header.flow_hash,
                      .destination_rack = record.destination_rack(),
                      .destination_port = data->header.host_port,
                      .port = packet.hop.port,
                      .fallback = packet.hop.fallback,
                      .omitted_count = static_cast<uint16_t>(record.visited_count() - count),
                      .usable_ports = packet.usable_ports,
                      .visited_count = static_cast<uint8_t>(count),
                      .traffic_class = record.traffic_class(),
                      .byte_count = static_cast<uint32_t>(data->ip_packet.size())};
  if (const auto ip_packet = count == 1 ? IpPacket::Parse(data->ip_packet) : std::nullopt)
    sample.SetFlow(GetFlowKey(*ip_packet));
  for (size_t index = 0; index < sample.visited_count; ++index) {
    sample.visited[index] = record.GetVisited(index == 0 ? 0 : index + sample.omitted_count);
  }
  state_.samples().Append(sample);
}

void EmulatedWires::SendDatagrams(PortIndex port, const DatagramBatch& batch) {
  for (RackSendTime* send_time : due_send_times_) send_time->Set(now_);
  due_send_times_.clear();
  timing_.RecordLinkOutput(port, batch.size);
  scheduler_.RecordSend(port, batch.size);
  WireCounters& counters = state_.GetWireCounters(port);
  counters.tx_bytes.Add(batch.size);
  counters.tx_datagrams.Add(batch.GetDatagramCount());

  const WireControl& control = state_.GetWireControl(port);
  if (control.is_outgoing_cut.Get()) return waits_.RecordDrop(port);
  if (const double loss_fraction = control.loss_fraction.Get(); loss_fraction > 0) {
    SendWithLoss(port, batch, loss_fraction);
  } else {
    output_.SendDatagrams(port, batch);
  }
}

void EmulatedWires::SendWithLoss(PortIndex port, const DatagramBatch& batch, double loss_fraction) {
  ForEachDatagram(batch, [&](const DatagramBatch& datagram) {
    if (random_.DrawFraction() < loss_fraction) return waits_.RecordDrop(port);
    output_.SendDatagrams(port, datagram);
  });
}

PortStatus EmulatedWires::GetHostPortStatus(HostPortIndex port) const {
  return {.rate = config_.host_ports[port].rate,
          .send_budget = timing_.GetHostBudget(port),
          .turn_wait = delivery_pacers_[port].GetWriteWait(now_, scheduler_.GetDeliveryWait())};
}

size_t EmulatedWires::WriteFrames(HostPortIndex port, std::span<const iovec> frames) {
  const size_t written_count = output_.WriteFrames(port, frames);
  size_t byte_count = 0;
  for (const iovec& frame : frames.first(written_count)) {
    byte_count += frame.iov_len - kLengthPrefixSize +
                  (GetPrefixedPacketCount(frame.iov_base) - 1) * kEthernetHeaderSize;
  }
  delivery_pacers_[port].RecordWrite(now_, scheduler_.GetDeliveryWait(),
                                     written_count < frames.size());
  timing_.RecordHostOutput(port, byte_count);
  scheduler_.RecordTransfer(byte_count);
  host_output_size_ += byte_count;
  // A socket that holds less than an interval's frames would otherwise limit its link's rate.
  if (written_count > 0 && written_count < frames.size() &&
      host_output_size_ >= kHostOutputPerBatch)
    scheduler_.batches().AllowNextBatch();
  return written_count;
}

}  // namespace suvi

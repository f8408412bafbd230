// How an IngressChannel sends a run in parts; see core/wire/run.h and journal/run-parts.md.
//
// A path that carries single packets need not carry a run: a shallow queue drops the end of each
// copy. So a run is sent whole at most once, and only if it still suits its path. The egress ToR
// keeps and reports the parts that arrive. Each part needs room in the window, like a packet.
//
// The run keeps its sequence and its custody record, so a whole copy and parts can both be on their
// way, and either ToR may forget which parts have arrived. The run is in flight while any part is.
#include <bit>

#include "core/transport/ingress_channel.h"

namespace suvi {
namespace {

// A port makes runs within the RunLimit, and of half the window. Both change while a run is queued,
// and parts cost CPU time, so a first copy is whole unless it exceeds either by this factor.
constexpr size_t kMaxExcessFactor = 2;

// In the window, all parts of a run count as equal.
size_t GetSizeOfParts(const Packet& run, RunPartSet parts) {
  return static_cast<size_t>(std::popcount(parts)) * (run.ip_size / run.packet_count);
}

}  // namespace

IngressChannel::DividedRun* IngressChannel::FindDividedRun(const Packet& packet) const {
  if (divided_runs_ == nullptr) return nullptr;
  const auto entry = divided_runs_->find(packet.sequence);
  return entry != divided_runs_->end() ? &entry->second : nullptr;
}

void IngressChannel::EraseDividedRun(const Packet& packet) {
  divided_runs_->erase(packet.sequence);
  if (divided_runs_->empty()) divided_runs_.reset();
}

RunPartSet IngressChannel::GetPendingParts(const Packet& packet) const {
  const DividedRun* run = FindDividedRun(packet);
  if (run == nullptr) return 0;
  return GetAllRunParts(packet.packet_count) & ~(run->flight_parts | run->received_parts);
}

size_t IngressChannel::GetFlightSize(const Packet& packet) const {
  const DividedRun* run = FindDividedRun(packet);
  return run != nullptr ? GetSizeOfParts(packet, run->flight_parts) : packet.ip_size;
}

size_t IngressChannel::EndFlight(const Packet& packet) {
  const size_t size = GetFlightSize(packet);
  if (DividedRun* run = FindDividedRun(packet)) run->flight_parts = 0;
  return size;
}

bool IngressChannel::ShouldDivide(const Packet& run) const {
  // A whole copy that has not left this switch stands in for a new one.
  if (!is_remote() || run.ip_size == 0 || run.reference_count > 1) return false;
  return run.is_retransmitted || run.ip_size > kMaxExcessFactor * window_.size() ||
         run.packet_count >
             kMaxExcessFactor * path_.run_limit.GetPacketCount(context_.config.settings);
}

bool IngressChannel::TryTransmitParts(Packet& run) {
  DividedRun* state = FindDividedRun(run);
  if (state == nullptr && !ShouldDivide(run)) return false;
  if (run.largest_packet_size() > egress_mtu_) {
    if (state == nullptr) return false;
    SetSendState(run, SendState::kLost);
    EraseDividedRun(run);
    return false;
  }
  if (state == nullptr) {
    if (divided_runs_ == nullptr)
      divided_runs_ = std::make_unique<std::map<uint64_t, DividedRun>>();
    state = &(*divided_runs_)[run.sequence];
    if (run.is_retransmitted) state->sent_parts = GetAllRunParts(run.packet_count);
  }
  RunPartSet pending_parts = GetPendingParts(run);
  if (state->flight_parts == 0) {
    class_path_.window.RecordSent(context_.now);
    if ((pending_parts & state->sent_parts) != 0) path_.run_limit.RecordLoss();
  }
  do {
    const RunPart part{static_cast<uint8_t>(std::countr_zero(pending_parts)), run.packet_count,
                       run.ip_size};
    const RunPartSet bit = RunPartSet{1} << part.index;
    const bool is_retransmission = (state->sent_parts & bit) != 0;
    pending_parts &= ~bit;
    state->sent_parts |= bit;
    state->flight_parts |= bit;
    run.is_retransmitted |= is_retransmission;
    RecordTransmission(run, GetSizeOfParts(run, bit));
    Packet* copy = context_.pool.CopyIpPacket({run.ip_packet() + part.offset(), part.size()});
    copy->queue_time = run.queue_time;
    copy->hop = run.hop;
    ++copy->reference_count;
    SendCopy(run, copy, part, is_retransmission);
    run.hop = copy->hop;
    context_.pool.Release(copy);
  } while (pending_parts != 0 && CanResend());
  has_packets_to_resend_ |= pending_parts != 0;
  return true;
}

bool IngressChannel::MarkReceivedParts(const Ack& ack) {
  bool has_new_parts = false;
  Packet* packet = unreceived_.front();
  for (const PartialRun& report : std::span(ack.partial_runs).first(ack.partial_run_count)) {
    while (packet != nullptr && packet->sequence < report.sequence)
      packet = packet->next_unreceived;
    if (packet == nullptr) break;
    DividedRun* run = packet->sequence == report.sequence ? FindDividedRun(*packet) : nullptr;
    if (run == nullptr) continue;
    const RunPartSet all_parts = GetAllRunParts(packet->packet_count);
    const RunPartSet new_parts = report.parts & all_parts & ~run->received_parts;
    if (new_parts == 0 || (report.parts & all_parts) == all_parts) continue;
    has_new_parts = true;
    run->received_parts |= new_parts;
    // The run would be complete, had the egress ToR kept the parts that earlier reports have named.
    if (run->received_parts == all_parts) {
      run->received_parts = report.parts & all_parts;
      has_packets_to_resend_ = true;
    }
    window_.RecordLeftFabric(GetSizeOfParts(*packet, run->flight_parts & new_parts));
    run->flight_parts &= ~new_parts;
    if (packet->is_retransmitted) loss_timer_.RecordSuccessfulRetry();
    if (run->flight_parts == 0) SetSendState(*packet, SendState::kLost);
  }
  return has_new_parts;
}

}  // namespace suvi

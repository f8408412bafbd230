#include "lab/workload/flow_receiver.h"

namespace suvi {

void FlowReceiver::HandleData(const DataPacket& packet, Duration now) {
  ReceiveState& state = context_.receive_states[packet.flow];
  if (!packet.is_intact) {
    ++state.record.corrupted_packets;
    return;
  }
  if (packet.sequence >= state.next_sequence) {
    if (packet.sequence > state.next_sequence) {
      gaps_.emplace(SequenceKey(packet.flow, packet.sequence - 1), state.next_sequence);
      if (state.record.reordered_packets == 0) RecordGap(packet, now);
    }
    state.next_sequence = packet.sequence + 1;
  } else if (FillGap(packet.flow, packet.sequence)) {
    ++state.record.reordered_packets;
  } else {
    ++state.record.duplicated_packets;
    return;
  }

  const Flow& flow = context_.flows[packet.flow];
  LoadBin& bin = context_.GetLoadBin(context_.codec.GetRack(host_), now);
  const size_t frame_size = kFrameHeaderBytes + flow.GetPayloadBytes(packet.sequence);
  bin.received_bytes += frame_size;
  context_.records.host_loads[host_].received.AddBytes(now, frame_size);
  if (packet.send_time_us) {
    const uint32_t delay_us = now / std::chrono::microseconds(1) - *packet.send_time_us;
    const std::chrono::microseconds gap(static_cast<int32_t>(delay_us - state.last_delay_us));
    if (state.record.received_packets > 0 && gap > bin.longest_delivery_gap) {
      bin.longest_delivery_gap = gap;
    }
    state.last_delay_us = delay_us;
    state.last_send_us = *packet.send_time_us;
  }
  context_.shared_states[host_].last_delivery_time.Set(now);
  // Rarely written, so that the threads keep its cache line shared.
  if (now - context_.last_delivery_time.Get() > context_.query_interval) {
    context_.last_delivery_time.Set(now);
  }

  ++state.record.received_packets;
  if (!IsComplete(packet.flow)) return;
  state.outcome = FlowOutcome::FromDelivery(now);
  notices_.Add({NoticeKind::kCompleted, flow.source, packet.flow,
                state.outcome.Encode(/*is_answer=*/false)});
}

void FlowReceiver::AnswerQuery(FlowIndex flow) {
  notices_.Add({IsComplete(flow) ? NoticeKind::kCompleted : NoticeKind::kIncomplete,
                context_.flows[flow].source, flow,
                context_.receive_states[flow].outcome.Encode(/*is_answer=*/true)});
}

void FlowReceiver::RecordGap(const DataPacket& packet, Duration now) {
  const ReceiveState& state = context_.receive_states[packet.flow];
  SequenceGap gap{.flow = packet.flow,
                  .first_sequence = state.next_sequence,
                  .packet_count = packet.sequence - state.next_sequence,
                  .resume_time = now};
  if (state.last_send_us != 0) {
    const uint32_t age_us = now / std::chrono::microseconds(1) - state.last_send_us;
    gap.previous_send = now - std::chrono::microseconds(static_cast<int32_t>(age_us));
  }
  const std::scoped_lock lock(context_.gap_mutex);
  context_.records.gaps.push_back(gap);
}

bool FlowReceiver::FillGap(FlowIndex flow, uint32_t sequence) {
  const auto gap = gaps_.lower_bound({flow, sequence});
  if (gap == gaps_.end() || gap->first.first != flow || gap->second > sequence) return false;
  if (gap->second < sequence) gaps_.emplace(SequenceKey(flow, sequence - 1), gap->second);
  if (gap->first.second == sequence) {
    gaps_.erase(gap);
  } else {
    gap->second = sequence + 1;
  }
  return true;
}

bool FlowReceiver::IsComplete(FlowIndex flow) const {
  const Flow& row = context_.flows[flow];
  const uint64_t packet_count = context_.receive_states[flow].record.received_packets;
  return packet_count * row.packet_bytes >= row.size_bytes;
}

}  // namespace suvi

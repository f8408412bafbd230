// How Egress rebuilds its channels from the delivery log. The copies that the previous process had
// are gone, and their ingress ToRs send them again.
#include "core/transport/egress.h"

namespace suvi {

void Egress::Restore(const WriteProgress& write_progress) {
  log_.FinishInterruptedWrite(write_progress);
  for (const DeliveryRecord& record : log_.ListRecords()) {
    if (record.bits != 0 || record.is_replaced) continue;
    GetChannel(record.key()) = {
        .cumulative = record.sequence, .owner = record.owner, .is_sealed = record.is_sealed};
    RestoreWindow(record.key());
  }
  // A count that an earlier process reported would deny a host's progress since then.
  for (size_t index = 0; index < ports_.size(); ++index) {
    ports_[index].progress_count = context_.random();
    // No earlier write_count is above it, or equal to it if a packet has been written since.
    ports_[index].write_count = context_.counters.host_ports[index].tx_frames.Get();
  }
}

// Marks the sequences that the channel's owner had released before this process started, or before
// it lost the channel.
void Egress::RestoreWindow(EgressChannelKey key) {
  for (const uint64_t sequence : log_.ListResolved(key)) {
    Activate(key).window.RestoreResolved(sequence);
  }
  const Channel& channel = GetChannel(key);
  const auto begin = replaced_packets_.lower_bound({&channel, channel.owner, 0});
  const auto end = replaced_packets_.upper_bound({&channel, channel.owner, UINT64_MAX});
  for (auto packet = begin; packet != end; ++packet) {
    Activate(key).window.RestoreReleased(std::get<2>(*packet));
  }
  replaced_packets_.erase(begin, end);
  if (channel.active != nullptr) ScheduleIdleCheck(*channel.active);
}

// Promises, across restarts, never to write the channel's unresolved packets, so that their ingress
// ToR can send them elsewhere. Only a successor recalls packets, and its own sequences begin a
// whole window above theirs, so the first of those ends the seal.
void Egress::SealChannel(ActiveChannel& active, const DataHeader& recall) {
  Port& port = ports_[active.key.port];
  if (active.channel->is_sealed || (port.is_connected && !port.is_blocked) ||
      recall.sequence < active.window.cumulative()) {
    return;
  }
  // A report must name every resolved packet. The number of its runs cannot grow from here on.
  Ack report;
  active.window.FillReport(report);
  if (report.run_count == Ack::kMaxRunCount) return;
  log_.Seal(active.key, active.window.cumulative());
  active.channel->is_sealed = 1;
  port.has_new_seal = true;
}

void Egress::UnsealChannel(ActiveChannel& active, uint64_t base) {
  if (base < active.channel->GetWritableBegin()) return;
  log_.SetOwner(active.key, active.channel->owner, base);
  active.channel->is_sealed = 0;
}

}  // namespace suvi

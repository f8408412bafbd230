#include "core/runtime/wait_reporter.h"

namespace suvi {

void WaitReporter::ReportDiscard(const Packet& packet, TimePoint now) {
  if (listener_ == nullptr) return;
  PassRecordWait(WaitKind::kQueueDiscard, RoutedRecord(packet.output()), now, now, packet.hop.port);
}

void WaitReporter::PassIngressWait(WaitKind kind, const Packet& packet, TimePoint begin,
                                   TimePoint end) {
  listener_->HandleWait({.begin = begin,
                         .end = end,
                         .flow_hash = packet.flow_hash,
                         .source_rack = rack_,
                         .destination_rack = packet.destination.rack,
                         .destination_port = packet.destination.port,
                         .kind = kind,
                         .port = packet.source_port,
                         .traffic_class = packet.traffic_class});
}

void WaitReporter::PassEgressWait(WaitKind kind, const Packet& packet, HostPortIndex port,
                                  TimePoint end) {
  listener_->HandleWait({.begin = packet.queue_time,
                         .end = end,
                         .flow_hash = packet.flow_hash,
                         .source_rack = packet.source_rack,
                         .destination_rack = rack_,
                         .destination_port = port,
                         .kind = kind,
                         .traffic_class = packet.traffic_class});
}

void WaitReporter::PassRecordWait(WaitKind kind, RoutedRecord record, TimePoint begin,
                                  TimePoint end, PortIndex port) {
  if (!record.is_data()) return;
  listener_->HandleWait({.begin = begin,
                         .end = end,
                         .flow_hash = record.flow_hash(),
                         .source_rack = record.source_rack(),
                         .destination_rack = record.destination_rack(),
                         .destination_port = PeekDataHostPort(record),
                         .kind = kind,
                         .port = port,
                         .traffic_class = record.scheduling_class()});
}

}  // namespace suvi

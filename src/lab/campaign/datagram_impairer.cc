#include "lab/campaign/datagram_impairer.h"

#include "lab/sim/record_filter.h"

namespace suvi {
namespace {

bool IsInClass(Bytes bytes, ReportClass report_class) {
  if (GetRecordType(bytes) == RecordType::kAckRequest) return report_class == ReportClass::kRequest;
  const std::optional<RoutedRecord> record = RoutedRecord::Parse(bytes);
  Ack ack;
  if (GetRecordType(bytes) != RecordType::kAck || !record || !ParseAckRecord(*record, ack)) {
    return false;
  }
  const bool is_report = ack.kind == AckKind::kReport;
  switch (report_class) {
    case ReportClass::kAny:
      return true;
    case ReportClass::kRequest:
      return false;
    case ReportClass::kRefusal:
      return !is_report;
    case ReportClass::kHostBlocked:
      return is_report && ack.is_host_blocked;
    case ReportClass::kHostDisconnected:
      return is_report && !ack.is_host_connected;
    case ReportClass::kWithGaps:
      return is_report && ack.run_count > 0;
    case ReportClass::kWithoutArrivals:
      return is_report && ack.arrival_count == 0;
  }
  return false;
}

}  // namespace

DatagramImpairer::DatagramImpairer(SimulatedFabric& fabric, const Scenario& scenario)
    : fabric_(fabric),
      impairments_(scenario.impairments),
      choices_(MixBits(scenario.seed + 1)),
      report_filter_(MakeRecordFilter([this](SwitchId /*receiver*/, Bytes record) {
        return IsInClass(record, impairments_.lost_report_class) &&
               choices_.DrawChance(impairments_.report_loss_probability);
      })),
      has_size_limit_(impairments_.has_size_limit_from_start) {
  if (ListMachines(fabric.topology()).size() > 1 || impairments_.report_loss_probability > 0) {
    fabric.SetDatagramFilter([this](DatagramTrain& datagram) { FilterDatagram(datagram); });
  }
}

void DatagramImpairer::FilterDatagram(DatagramTrain& datagram) {
  const SwitchConfig& config = fabric_.switches()[datagram.destination].config();
  if (config.endpoint.address == config.ports[datagram.port].neighbor_endpoint.address) {
    if (is_active_ && impairments_.report_loss_probability > 0) report_filter_(datagram);
  } else if ((has_size_limit_ && datagram.bytes.size() > impairments_.max_datagram_size) ||
             !PoliceDatagram(datagram)) {
    datagram.bytes.clear();
  } else {
    if (impairments_.replay_probability > 0) ReplayAndRecord(datagram);
    if (is_active_ && choices_.DrawChance(impairments_.damage_probability)) {
      DamageDatagram(datagram);
    }
  }
}

bool DatagramImpairer::PoliceDatagram(const DatagramTrain& datagram) {
  if (!impairments_.policer_burst_size) return true;
  // Ten times the fastest link, so that only bursts matter.
  const Rate rate = Rate::FromBitsPerSecond(1e10);
  TimePoint& refill_time = refill_times_[{datagram.destination, datagram.port}];
  const TimePoint end_time = std::max(refill_time, fabric_.now()) +
                             rate.GetTransferTime(static_cast<double>(datagram.bytes.size()));
  if (end_time - fabric_.now() >
      rate.GetTransferTime(static_cast<double>(*impairments_.policer_burst_size)))
    return false;
  refill_time = end_time;
  return true;
}

void DatagramImpairer::ReplayAndRecord(const DatagramTrain& datagram) {
  auto& history = histories_[{datagram.destination, datagram.port}];
  if (is_active_ && !history.empty() && choices_.DrawChance(impairments_.replay_probability)) {
    // The link's first datagrams are a handshake, which is the most harmful to replay.
    const size_t count = choices_.Pick({history.size(), std::min<size_t>(history.size(), 4)});
    const std::vector<uint8_t>& bytes = history[choices_.DrawBelow(count)];
    fabric_.DeliverTrain({.arrival_time = datagram.arrival_time,
                          .destination = datagram.destination,
                          .port = datagram.port,
                          .datagram_size = bytes.size(),
                          .bytes = bytes,
                          .is_impaired = true});
  }
  history.push_back(datagram.bytes);
}

void DatagramImpairer::DamageDatagram(DatagramTrain& datagram) {
  std::vector<uint8_t>& bytes = datagram.bytes;
  datagram.is_impaired = true;
  // Half of the damage goes to the headers.
  const size_t offset =
      choices_.DrawBelow(choices_.Pick({bytes.size(), std::min<size_t>(bytes.size(), 32)}));
  if (choices_.DrawChance(0.5)) {
    bytes[offset] ^= choices_.Pick<uint8_t>({1, 0x10, 0x80, 0xff});
  } else if (choices_.DrawChance(0.5)) {
    bytes.resize(choices_.Pick({offset, bytes.size() - 1}));
  } else {
    const size_t extra_size = choices_.Pick({1, 16, 300});
    bytes.resize(bytes.size() + extra_size, choices_.Pick<uint8_t>({0, 0x41}));
  }
}

}  // namespace suvi

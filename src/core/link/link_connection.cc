#include "core/link/link_connection.h"

namespace suvi {

LinkConnection::LinkConnection(SwitchContext& context, PortIndex port,
                               PhysicalLayer& physical_layer)
    : context_(context),
      physical_layer_(physical_layer),
      port_(port),
      session_(context, context.config.ports[port].neighbor) {}

void LinkConnection::EndSession() {
  session_.Renew();
  UpdateSessionId();
}

void LinkConnection::UpdateSessionId() {
  if ((session_id_ != 0) == session_.is_up()) return;
  session_id_ = session_.is_up() ? ++session_count_ : 0;
  reader_.Reset();
  next_sequence_ = 0;
  suspected_lost_count_ = 0;
  reported_lost_count_ = 0;
  outgoing_lost_count_ = 0;
}

bool LinkConnection::OpenDatagram(Bytes datagram) {
  auto& ignored = context_.counters.ignored_datagrams;
  const auto parsed = ParseDatagram(datagram);
  open_header_.reset();
  bool is_proof = false;
  if (const auto* header = std::get_if<RecordsHeader>(&parsed)) {
    is_proof = session_.HandleToken(header->token);
    if (!is_proof) ignored[IgnoreReason::kSession].Add();
    open_header_ = *header;
    open_bytes_ = datagram.subspan(kDatagramHeaderSize);
  } else if (const auto* hello = std::get_if<Hello>(&parsed)) {
    const bool is_authentic = session_.HandleHello(*hello);
    if (!is_authentic) ignored[IgnoreReason::kAuthentication].Add();
    is_proof = is_authentic && session_.IsProof(*hello);
  } else {
    ignored[std::get<IgnoreReason>(parsed)].Add();
  }
  UpdateSessionId();
  return is_proof;
}

void LinkConnection::ReadRecords(RecordListener& listener) {
  if (!open_header_) return;
  bool are_records_valid = true;
  const bool is_framing_valid = reader_.Read(
      *open_header_, open_bytes_,
      [&](Bytes record) {
        if (!listener.HandleRecord(port_, record)) are_records_valid = false;
      },
      [&](Bytes record) {
        if (context_.is_cache_cold) listener.PrefetchRecordState(record);
      });
  if (!is_framing_valid || !are_records_valid) {
    context_.counters.ignored_datagrams[IgnoreReason::kMalformed].Add();
  }
}

size_t LinkConnection::SendControlDatagrams(bool is_period_start) {
  const std::optional<Hello> hello = session_.PollHello(is_period_start);
  if (!hello) return 0;
  std::array<uint8_t, kHelloSize> datagram{};
  WriteHello(context_.config.ports[port_].neighbor_port, *hello, datagram.data());
  const iovec piece{datagram.data(), datagram.size()};
  physical_layer_.SendDatagrams(port_, {{&piece, 1}, kHelloSize, kHelloSize});
  return kHelloSize;
}

void LinkConnection::BeginRecords(DatagramWriter& writer) {
  writer.Begin(port_, {session_.send_token(), next_sequence_});
}

void LinkConnection::FinishRecords(DatagramWriter& writer) {
  writer.Finish();
  next_sequence_ += writer.datagram_count();
}

void LinkConnection::EndPeriod() {
  // A datagram that is missing for less than a period may only have been overtaken.
  const uint16_t lost_count = reader_.lost_count();
  const bool has_decreased = static_cast<int16_t>(lost_count - suspected_lost_count_) < 0;
  reported_lost_count_ = has_decreased ? lost_count : suspected_lost_count_;
  suspected_lost_count_ = lost_count;
}

size_t LinkConnection::HandleLossReport(uint16_t lost_datagram_count) {
  const auto increase = static_cast<int16_t>(lost_datagram_count - outgoing_lost_count_);
  outgoing_lost_count_ = lost_datagram_count;
  if (increase <= 0) return 0;
  context_.counters.links[port_].lost_datagrams.Add(increase);
  return increase;
}

}  // namespace suvi

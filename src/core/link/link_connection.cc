#include "core/link/link_connection.h"

namespace suvi {

LinkConnection::LinkConnection(SwitchContext& context, PortIndex port, LinkPorts& ports)
    : context_(context),
      ports_(ports),
      port_(port),
      session_(context),
      terms_(context.config, port, &context.counters.topology_revision),
      outgoing_protector_(SelectProtection(context.config, port),
                          context.config.ports[port].neighbor_port),
      incoming_protector_(SelectProtection(context.config, port), port),
      reader_(context.counters.ignored_datagrams[IgnoreReason::kIncompleteRecord]),
      size_discovery_(std::min(context.config.settings.underlay_mtu.value() - kUnderlayHeaderSize,
                               DatagramBatch::kMaxSize)) {
  context.counters.links[port].underlay_mtu.Set(size_discovery_.size() + kUnderlayHeaderSize);
  ClearMismatch();
}

void LinkConnection::EndSession() {
  session_.End();
  UpdateSessionState();
}

void LinkConnection::UpdateSessionState() {
  if (session_id_ == session_.id()) return;
  session_id_ = session_.id();
  mismatch_number_ = 0;
  records_ = {};
  size_messages_ = {};
  repetition_window_ = {};
  reader_.Reset();
  largest_received_size_ = 0;
  pending_size_reply_ = {};
  repaired_count_ = 0;
  suspected_lost_count_ = 0;
  reported_lost_count_ = 0;
  outgoing_lost_count_ = 0;
  if (session_id_ == 0) return;
  UpdateKeys();
  size_discovery_.HandleSessionStart();
  ClearMismatch();
  ReportUnderlayMtu();
}

void LinkConnection::UpdateKeys() {
  const SwitchConfig& config = context_.config;
  outgoing_protector_.StartSession(session_.DeriveSecret(config.key, /*is_outgoing=*/true));
  incoming_protector_.StartSession(session_.DeriveSecret(config.key, /*is_outgoing=*/false));
  other_incoming_protector_.reset();
  if (config.second_key == FabricKey{}) return;
  other_incoming_protector_ =
      std::make_unique<DatagramProtector>(incoming_protector_.protection(), port_);
  other_incoming_protector_->StartSession(
      session_.DeriveSecret(config.second_key, /*is_outgoing=*/false));
}

bool LinkConnection::OpenDatagram(Bytes datagram) {
  open_payload_ = {};
  const auto parsed = ParseDatagram(datagram);
  if (const auto* hello = std::get_if<Hello>(&parsed)) return HandleHello(*hello);
  const auto* header = std::get_if<RecordsHeader>(&parsed);
  std::optional<IgnoreReason> reason =
      header != nullptr ? OpenSessionDatagram(*header, datagram) : std::get<IgnoreReason>(parsed);
  if (reason && header != nullptr && other_incoming_protector_)
    reason = OpenWithOtherKey(*header, datagram, *reason);
  if (reason) context_.counters.ignored_datagrams[*reason].Add();
  is_from_compatible_neighbor_ =
      !reason || (reason == IgnoreReason::kSession && !is_mismatch_current_);
  return !reason && session_id_ != 0;
}

bool LinkConnection::HandleHello(const Hello& hello) {
  const std::optional<LinkTerms::Refusal> refusal = terms_.CheckHello(hello);
  is_from_compatible_neighbor_ = !refusal;
  if (refusal) {
    context_.counters.ignored_datagrams[refusal->reason].Add();
    if (refusal->placement.generation != 0) {
      // A replay must not fence a later instance at this address.
      if (hello.nonces.echoed_offer != session_.GetHelloNonces().offer) return false;
      if (refusal->placement.generation > context_.counters.placement.Get().generation)
        context_.counters.placement.Set(refusal->placement);
    }
    ReportMismatch(refusal->mismatch);
    // So that the neighbor can name the cause too.
    session_.RequestHello();
    return false;
  }
  const bool is_of_session = session_.HandleHello(hello.nonces);
  UpdateSessionState();
  return is_of_session;
}

void LinkConnection::ReportMismatch(const LinkMismatch& mismatch) {
  SwitchCounters& counters = context_.counters;
  // A refused hello may be forged, and must not displace other events. A real cause repeats.
  constexpr int kMismatchBurstCount = 4;
  const Duration interval = context_.config.settings.hold_timeout;
  if (mismatch_number_ == 0 || (context_.now >= next_mismatch_time_ &&
                                counters.mismatches.Find(mismatch_number_ - 1) != mismatch)) {
    next_mismatch_time_ =
        std::max(next_mismatch_time_, context_.now - kMismatchBurstCount * interval) + interval;
    counters.mismatches.Append(mismatch);
    mismatch_number_ = counters.mismatches.count();
    context_.RecordEvent(EventKind::kLinkMismatch, mismatch_number_ - 1);
  }
  is_mismatch_current_ = true;
  counters.links[port_].mismatch_number.Set(mismatch_number_);
}

void LinkConnection::ClearMismatch() {
  is_mismatch_current_ = false;
  context_.counters.links[port_].mismatch_number.Set(0);
}

std::optional<IgnoreReason> LinkConnection::OpenSessionDatagram(RecordsHeader header,
                                                                Bytes datagram) {
  if (session_id_ == 0 || header.session_hint != incoming_protector_.session_hint()) {
    return IgnoreReason::kSession;
  }
  const bool has_records = header.kind != DatagramKind::kSizeMessage;
  ReplayWindow& window = (has_records ? records_ : size_messages_).incoming_window;
  const bool is_repeated = header.kind == DatagramKind::kRepeatedRecords;
  const uint64_t stride = is_repeated ? kRepeatStride : 1;
  header.sequence =
      window.ExpandSequence(incoming_protector_.MaskSequence(header.sequence), stride);
  const std::optional<Bytes> payload =
      incoming_protector_.Open(header.sequence, datagram, context_.plaintext_buffer);
  if (!payload) {
    return window.IsNear(header.sequence / stride) ? incoming_protector_.GetFailureReason()
                                                   : IgnoreReason::kSession;
  }
  if (!(is_repeated ? repetition_window_ : window).RegisterSequence(header.sequence)) {
    return IgnoreReason::kReplay;
  }
  if (is_repeated) {
    header.sequence /= kRepeatStride;
    if (!window.RegisterSequence(header.sequence)) return std::nullopt;
    ++repaired_count_;
  }

  session_.HandleSessionDatagram();
  if (is_mismatch_current_) ClearMismatch();
  largest_received_size_ = std::max<size_t>(largest_received_size_, datagram.size());
  if (has_records) {
    open_header_ = header;
    open_payload_ = *payload;
  } else {
    HandleSizeMessage(*payload);
  }
  return std::nullopt;
}

std::optional<IgnoreReason> LinkConnection::OpenWithOtherKey(RecordsHeader header, Bytes datagram,
                                                             IgnoreReason reason) {
  std::swap(incoming_protector_, *other_incoming_protector_);
  const std::optional<IgnoreReason> other_reason = OpenSessionDatagram(header, datagram);
  if (other_reason) std::swap(incoming_protector_, *other_incoming_protector_);
  // Under the wrong key, a datagram looks like one of another session.
  return other_reason == IgnoreReason::kSession ? reason : other_reason;
}

void LinkConnection::ReadRecords(RecordListener& listener) {
  if (open_payload_.empty()) return;
  bool are_records_valid = true;
  const bool is_framing_valid = reader_.Read(
      open_header_, open_payload_,
      [&](Bytes record) {
        if (ports_.IsObserved(record)) ports_.ObserveRecord(port_, /*is_outgoing=*/false, record);
        if (!listener.HandleRecord(port_, record)) are_records_valid = false;
      },
      [&](Bytes record) {
        if (context_.is_cache_cold) listener.PrefetchRecordState(record);
      });
  if (!is_framing_valid || !are_records_valid) {
    context_.counters.ignored_datagrams[IgnoreReason::kMalformed].Add();
  }
}

void LinkConnection::HandleSizeMessage(Bytes payload) {
  ByteReader reader(payload);
  const SizeMessage message{reader.Read<uint16_t>(), reader.Read<uint16_t>(),
                            reader.Read<uint16_t>()};
  if (message.queried_size != 0) {
    const SizeMessage reply{.echoed_size = message.queried_size,
                            .received_size = std::exchange(largest_received_size_, 0)};
    // A batch has one reply. That of a small size, which passes, must not hide a larger one's loss.
    if (reply.echoed_size >= pending_size_reply_.echoed_size) pending_size_reply_ = reply;
  }
  if (message.echoed_size == 0) return;
  size_discovery_.HandleReply(message.echoed_size, message.received_size);
  if (size_discovery_.is_blocked()) EndSession();
  ReportUnderlayMtu();
}

void LinkConnection::ReportUnderlayMtu() {
  Counter& gauge = context_.counters.links[port_].underlay_mtu;
  const size_t mtu =
      size_discovery_.is_blocked() ? 0 : size_discovery_.size() + kUnderlayHeaderSize;
  if (size_discovery_.is_probing() || mtu == gauge.Get()) return;
  gauge.Set(mtu);
  context_.RecordEvent(EventKind::kLinkMtu, port_ + (mtu << 8));
}

bool LinkConnection::MayHaveSizeLimit() const {
  // Within one machine, only the kernel's refusal can stop a datagram that is too large.
  return outgoing_protector_.protection() != Protection::kToken ||
         context_.counters.ignored_datagrams[IgnoreReason::kSendRefused].Get() > 0;
}

void LinkConnection::SuspectRecordSize(size_t size) {
  if (MayHaveSizeLimit()) size_discovery_.SuspectSize(header_size() + size);
}

size_t LinkConnection::SendControlDatagrams(bool is_period_start) {
  size_t byte_count = 0;
  if (const std::optional<HelloNonces> nonces = session_.PollHello(is_period_start)) {
    std::vector<uint8_t> hello = BuildHello(*nonces);
    byte_count += SendDatagram(hello);
  }
  if (session_id_ != 0) byte_count += SendSizeMessages(is_period_start && MayHaveSizeLimit());
  return byte_count;
}

size_t LinkConnection::RepeatHello(size_t count, double budget) {
  if (session_.IsEstablished()) return 0;
  std::vector<uint8_t> hello = BuildHello(session_.GetHelloNonces());
  count = static_cast<size_t>(
      std::min(static_cast<double>(count), budget / static_cast<double>(hello.size())));
  const std::vector<iovec> pieces(count, {hello.data(), hello.size()});
  if (count > 0) ports_.SendDatagrams(port_, {pieces, count * hello.size(), hello.size()});
  return count * hello.size();
}

std::vector<uint8_t> LinkConnection::BuildHello(const HelloNonces& nonces) const {
  return terms_.BuildHello(nonces, size_discovery_.is_blocked() ? SizeDiscovery::kMinSize : 0);
}

size_t LinkConnection::SendSizeMessages(bool may_query) {
  size_t byte_count = 0;
  SizeMessage message = std::exchange(pending_size_reply_, {});
  if (const auto query = may_query ? size_discovery_.PollQuery() : std::nullopt) {
    if (query->needs_probe) byte_count += SendSizeMessage({}, query->size);
    message.queried_size = query->size;
  }
  if (message.queried_size != 0 || message.echoed_size != 0) {
    byte_count += SendSizeMessage(message, 0);
  }
  return byte_count;
}

size_t LinkConnection::SendSizeMessage(const SizeMessage& message, size_t min_size) {
  std::vector<uint8_t> datagram(std::max(header_size() + sizeof message, min_size));
  const uint64_t sequence = size_messages_.next_outgoing_sequence++;
  outgoing_protector_.WriteHeader(DatagramKind::kSizeMessage, sequence, 0, datagram.data());
  ByteWriter writer(&datagram[header_size()]);
  writer.Write<uint16_t>(message.queried_size);
  writer.Write<uint16_t>(message.echoed_size);
  writer.Write<uint16_t>(message.received_size);
  outgoing_protector_.Protect(sequence, datagram);
  return SendDatagram(datagram);
}

size_t LinkConnection::SendDatagram(MutableBytes datagram) {
  const iovec piece{datagram.data(), datagram.size()};
  ports_.SendDatagrams(port_, {{&piece, 1}, datagram.size(), datagram.size(), is_deferrable_});
  return datagram.size();
}

void LinkConnection::BeginRecords(DatagramWriter& writer) {
  writer.Begin(port_, records_.next_outgoing_sequence, size_discovery_.size(), outgoing_protector_,
               is_deferrable_);
}

void LinkConnection::FinishRecords(DatagramWriter& writer) {
  writer.Finish();
  records_.next_outgoing_sequence += writer.datagram_count();
  size_discovery_.RecordSentSize(writer.largest_datagram_size());
}

uint64_t LinkConnection::EndPeriod() {
  // A datagram that is missing for less than a period may only have been overtaken.
  const uint64_t lost_count = records_.incoming_window.missing_count() + repaired_count_;
  const uint64_t previous_count = reported_lost_count_;
  reported_lost_count_ = std::min(lost_count, std::exchange(suspected_lost_count_, lost_count));
  return std::max(reported_lost_count_, previous_count) - previous_count;
}

size_t LinkConnection::HandleLossReport(uint16_t lost_datagram_count) {
  const auto increase = static_cast<int16_t>(lost_datagram_count - outgoing_lost_count_);
  outgoing_lost_count_ = lost_datagram_count;
  if (increase <= 0) return 0;
  context_.counters.links[port_].lost_datagrams.Add(increase);
  return increase;
}

}  // namespace suvi

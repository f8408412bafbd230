#include "core/link/datagram_writer.h"

#include <algorithm>

namespace suvi {

DatagramWriter::DatagramWriter(SwitchContext& context, LinkPorts& ports)
    : context_(context), ports_(ports) {}

void DatagramWriter::Begin(PortIndex port, uint64_t next_sequence, size_t datagram_size,
                           DatagramProtector& protector, bool is_deferrable) {
  port_ = port;
  protector_ = &protector;
  datagram_size_ = datagram_size;
  max_header_count_ =
      std::min(DatagramBatch::kMaxSize / datagram_size, DatagramBatch::kMaxDatagramCount);
  is_deferrable_ = is_deferrable;
  transmission_count_ = 1;
  next_sequence_ = next_sequence;
  largest_datagram_size_ = 0;
  byte_count_ = 0;
  sent_byte_count_ = 0;
  datagram_count_ = 0;
}

void DatagramWriter::SplitRecord(Bytes record) {
  // A split costs the receiver a copy, so the last datagram of a batch ends early instead.
  if (header_count_ == max_header_count_ && record.size() > datagram_room_) SendBatch();
  for (Bytes rest = record; !rest.empty();) {
    if (piece_count_ + 2 > pieces_.size()) SendBatch();
    if (datagram_room_ == 0) StartDatagram(rest.size() == record.size() ? 0 : rest.size());
    const size_t size = std::min(rest.size(), datagram_room_);
    AddPayload(rest.first(size));
    rest = rest.subspan(size);
  }
}

void DatagramWriter::Finish() {
  if (piece_count_ > 0) SendBatch();
}

void DatagramWriter::StartDatagram(size_t continuation_size) {
  if (header_count_ == max_header_count_) SendBatch();
  continuation_sizes_[header_count_] = continuation_size;
  auto& header = headers_[header_count_++];
  protector_->WriteHeader(DatagramKind::kRecords, next_sequence_++, continuation_size,
                          header.data());
  ++datagram_count_;
  datagram_room_ = datagram_size_;
  pieces_[piece_count_++] = {header.data(), protector_->header_size()};
  datagram_room_ -= protector_->header_size();
  byte_count_ += protector_->header_size();
  piece_end_ = nullptr;
}

uint64_t DatagramWriter::GetSequence(size_t index, size_t repetition) const {
  const uint64_t sequence = next_sequence_ - header_count_ + index;
  return repetition == 0 ? sequence : sequence * kRepeatStride + repetition;
}

void DatagramWriter::WriteRepeatedHeaders(size_t repetition) {
  for (size_t index = 0; index < header_count_; ++index) {
    protector_->WriteHeader(DatagramKind::kRepeatedRecords, GetSequence(index, repetition),
                            continuation_sizes_[index], headers_[index].data());
  }
}

[[gnu::flatten]] void DatagramWriter::SendBatch() {
  const size_t batch_size = byte_count_ - std::exchange(sent_byte_count_, byte_count_);
  const DatagramBatch batch{std::span(pieces_).first(piece_count_), batch_size, datagram_size_,
                            is_deferrable_};
  for (size_t repetition = 0; repetition < transmission_count_; ++repetition) {
    if (repetition > 0) WriteRepeatedHeaders(repetition);
    ports_.SendDatagrams(port_, protector_->protection() == Protection::kToken
                                    ? batch
                                    : ProtectBatch(batch, repetition));
  }
  largest_datagram_size_ = std::max(largest_datagram_size_, std::min(batch_size, datagram_size_));
  gathered_packets_.Drain([&](Packet* packet) { context_.pool.Release(packet); });
  datagram_room_ = 0;
  header_count_ = 0;
  piece_count_ = 0;
  copied_size_ = 0;
}

DatagramBatch DatagramWriter::ProtectBatch(const DatagramBatch& batch, size_t repetition) {
  if (protected_bytes_.size() < batch.size) protected_bytes_.resize(batch.size);
  protected_pieces_.clear();
  uint8_t* end = protected_bytes_.data();
  ForEachDatagram(batch, [&](const DatagramBatch& datagram) {
    const MutableBytes copy(end, datagram.size);
    for (const iovec& piece : datagram.pieces) {
      end = std::copy_n(static_cast<const uint8_t*>(piece.iov_base), piece.iov_len, end);
    }
    protector_->Protect(GetSequence(protected_pieces_.size(), repetition), copy);
    protected_pieces_.push_back({copy.data(), copy.size()});
  });
  return {protected_pieces_, batch.size, batch.datagram_size};
}

}  // namespace suvi

#include "core/link/datagram_writer.h"

#include <algorithm>

namespace suvi {

DatagramWriter::DatagramWriter(SwitchContext& context, PhysicalLayer& physical_layer)
    : context_(context),
      physical_layer_(physical_layer),
      datagram_size_(std::min(context.config.settings.underlay_mtu.value() - kUnderlayHeaderSize,
                              DatagramBatch::kMaxSize)),
      max_header_count_(
          std::min(DatagramBatch::kMaxSize / datagram_size_, DatagramBatch::kMaxDatagramCount)) {}

void DatagramWriter::Begin(PortIndex port, RecordsHeader next_header) {
  port_ = port;
  next_header_ = next_header;
  byte_count_ = 0;
  datagram_count_ = 0;
}

void DatagramWriter::AddRecord(Bytes record) {
  // A split costs the receiver a copy, so the last datagram of a batch ends early instead.
  if (header_count_ == max_header_count_ && record.size() > datagram_room_) SendBatch();
  for (Bytes rest = record; !rest.empty();) {
    if (piece_count_ + 2 > pieces_.size()) SendBatch();
    if (datagram_room_ == 0) StartDatagram(rest.size() == record.size() ? 0 : rest.size());
    const size_t size = std::min(rest.size(), datagram_room_);
    AddPiece(rest.first(size));
    rest = rest.subspan(size);
  }
}

void DatagramWriter::AddPacket(Packet* packet) {
  physical_layer_.ScheduleRecord(port_, *packet);
  AddRecord(packet->output());
  gathered_packets_.PushBack(packet);
}

void DatagramWriter::Finish() {
  if (piece_count_ > 0) SendBatch();
}

void DatagramWriter::StartDatagram(size_t continuation_size) {
  if (header_count_ == max_header_count_) SendBatch();
  auto& header = headers_[header_count_++];
  next_header_.continuation_size = continuation_size;
  WriteRecordsHeader(context_.config.ports[port_].neighbor_port, next_header_, header.data());
  ++next_header_.sequence;
  ++datagram_count_;
  datagram_room_ = datagram_size_;
  AddPiece(header);
}

void DatagramWriter::AddPiece(Bytes piece) {
  pieces_[piece_count_++] = {const_cast<uint8_t*>(piece.data()), piece.size()};
  datagram_room_ -= piece.size();
  batch_size_ += piece.size();
  byte_count_ += piece.size();
}

void DatagramWriter::SendBatch() {
  physical_layer_.SendDatagrams(
      port_, {std::span(pieces_).first(piece_count_), batch_size_, datagram_size_});
  gathered_packets_.Drain([&](Packet* packet) { context_.pool.Release(packet); });
  batch_size_ = 0;
  datagram_room_ = 0;
  header_count_ = 0;
  piece_count_ = 0;
}

}  // namespace suvi

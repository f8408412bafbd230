#pragma once

#include "core/link/physical_layer.h"
#include "core/runtime/switch_context.h"

namespace suvi {

// Packs records into datagrams that fit the underlay, without copying them, and splits a record
// that crosses a datagram's end. One writer serves all links of a switch, one at a time.
class DatagramWriter {
 public:
  DatagramWriter(SwitchContext& context, PhysicalLayer& physical_layer);

  // `next_header` has the link's token and next sequence.
  void Begin(PortIndex port, RecordsHeader next_header);
  // `record` must stay valid until Finish.
  void AddRecord(Bytes record);
  // Sends the packet's output, and then releases the packet.
  void AddPacket(Packet* packet);
  void Finish();

  // Both since Begin.
  [[nodiscard]] size_t byte_count() const { return byte_count_; }
  [[nodiscard]] size_t datagram_count() const { return datagram_count_; }

 private:
  void StartDatagram(size_t continuation_size);
  void AddPiece(Bytes piece);
  void SendBatch();

  SwitchContext& context_;
  PhysicalLayer& physical_layer_;
  size_t datagram_size_;
  size_t max_header_count_;

  PortIndex port_ = 0;
  RecordsHeader next_header_;
  size_t byte_count_ = 0;
  size_t datagram_count_ = 0;

  // The batch that is being gathered.
  size_t batch_size_ = 0;
  size_t datagram_room_ = 0;
  size_t header_count_ = 0;
  size_t piece_count_ = 0;
  PacketQueue gathered_packets_;
  std::array<std::array<uint8_t, kDatagramHeaderSize>, DatagramBatch::kMaxDatagramCount> headers_{};
  std::array<iovec, DatagramBatch::kMaxPieceCount> pieces_{};
};

}  // namespace suvi

#pragma once

#include "core/link/datagram_protector.h"
#include "core/link/link_ports.h"
#include "core/runtime/switch_context.h"

namespace suvi {

// Packs records into datagrams that fit the underlay, and splits a record that crosses a datagram's
// end. Only small records, and datagrams to another machine, are copied. One writer serves all
// links of a switch, one at a time.
class DatagramWriter {
 public:
  DatagramWriter(SwitchContext& context, LinkPorts& ports);

  // `datagram_size` is the largest that the link carries, with its header. `is_deferrable` holds
  // until the first AddPacket or AddAck.
  void Begin(PortIndex port, uint64_t next_sequence, size_t datagram_size,
             DatagramProtector& protector, bool is_deferrable = false);
  // Each datagram is sent `count` times, at most kRepeatStride, until the next Begin. Call it
  // before the first record.
  void SetTransmissionCount(int count) { transmission_count_ = count; }
  // `record` must stay valid until Finish.
  void AddRecord(Bytes record) {
    if (ports_.IsObserved(record)) ports_.ObserveRecord(port_, /*is_outgoing=*/true, record);
    if (record.size() > datagram_room_ || piece_count_ + 2 > pieces_.size()) [[unlikely]] {
      return SplitRecord(record);
    }
    AddPayload(record);
  }
  // Sends the packet's output, and then releases the packet.
  void AddPacket(Packet* packet) {
    is_deferrable_ = false;
    ports_.ScheduleRecord(port_, *packet);
    AddRecord(packet->output());
    gathered_packets_.PushBack(packet);
  }
  // As AddRecord.
  void AddAck(MutableBytes record, TimePoint ready_time) {
    is_deferrable_ = false;
    ports_.ScheduleAck(port_, record, ready_time);
    AddRecord(record);
  }
  void Finish();

  // All since Begin. Only the first includes repetitions.
  [[nodiscard]] size_t byte_count() const { return byte_count_ * transmission_count_; }
  [[nodiscard]] size_t datagram_count() const { return datagram_count_; }
  [[nodiscard]] size_t largest_datagram_size() const { return largest_datagram_size_; }

 private:
  // The kernel's fixed cost for each piece is that of copying several hundred bytes here; see
  // journal/switch-cost.md.
  static constexpr size_t kMaxCopiedSize = 256;

  void StartDatagram(size_t continuation_size);
  // Adds a record that needs a new datagram for some or all of its bytes.
  [[gnu::noinline]] void SplitRecord(Bytes record);
  // Joins `bytes` to the last piece if they are adjacent, as all copies are.
  void AddPayload(Bytes bytes) {
    const size_t size = bytes.size();
    auto* data = const_cast<uint8_t*>(bytes.data());
    if (size <= kMaxCopiedSize) {
      data = copied_bytes_.bytes().data() + std::exchange(copied_size_, copied_size_ + size);
      std::copy_n(bytes.data(), size, data);
    }
    if (std::exchange(piece_end_, data + size) == data) {
      pieces_[piece_count_ - 1].iov_len += size;
    } else {
      pieces_[piece_count_++] = {data, size};
    }
    datagram_room_ -= size;
    byte_count_ += size;
  }
  void SendBatch();
  // Of the batch's datagram `index`, in its first transmission if `repetition` is zero.
  [[nodiscard]] uint64_t GetSequence(size_t index, size_t repetition) const;
  void WriteRepeatedHeaders(size_t repetition);
  // Returns a copy of `batch` with its authenticators, encrypted if the link is sealed.
  [[gnu::noinline]] DatagramBatch ProtectBatch(const DatagramBatch& batch, size_t repetition);

  SwitchContext& context_;
  LinkPorts& ports_;

  PortIndex port_ = 0;
  DatagramProtector* protector_ = nullptr;
  size_t datagram_size_ = 0;
  size_t max_header_count_ = 0;
  bool is_deferrable_ = false;
  size_t transmission_count_ = 1;
  uint64_t next_sequence_ = 0;
  size_t byte_count_ = 0;
  size_t datagram_count_ = 0;
  size_t largest_datagram_size_ = 0;

  // The batch that is being gathered, after this part of byte_count_.
  size_t sent_byte_count_ = 0;
  // Of the last piece, unless that is a header.
  const uint8_t* piece_end_ = nullptr;
  size_t datagram_room_ = 0;
  size_t header_count_ = 0;
  size_t piece_count_ = 0;
  PacketQueue gathered_packets_;
  MemoryMap copied_bytes_ = MemoryMap::CreateOnHeap(DatagramBatch::kMaxSize, /*is_zeroed=*/false);
  size_t copied_size_ = 0;
  std::array<std::array<uint8_t, kSealedHeaderSize>, DatagramBatch::kMaxDatagramCount> headers_{};
  std::array<uint16_t, DatagramBatch::kMaxDatagramCount> continuation_sizes_{};
  std::array<iovec, DatagramBatch::kMaxPieceCount> pieces_{};
  // The result of ProtectBatch, with one piece for each datagram.
  std::vector<uint8_t> protected_bytes_;
  std::vector<iovec> protected_pieces_;
};

}  // namespace suvi

#include "management/client/capture_client.h"

#include <sys/socket.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "daemon/control/captured_data.h"
#include "daemon/io/frame_segmenter.h"
#include "daemon/io/poll_set.h"

namespace suvi {
namespace {

// Many times the largest record.
constexpr size_t kInputCapacity = 1 << 20;

template <typename Visitor>
void ForEachIpPacket(Bytes record, Visitor visit) {
  const std::optional<DataRecord> data = ParseCapturedData(record);
  if (!data) return;
  std::vector<uint8_t> frame(kEthernetHeaderSize + data->ip_packet.size());
  StoreInteger<uint16_t>(&frame[kEthernetHeaderSize - sizeof kIpv4EtherType],
                         GetEtherType(data->ip_packet.data()));
  std::ranges::copy(data->ip_packet, frame.begin() + kEthernetHeaderSize);
  ForEachFrame(frame, data->header.packet_count,
               [&](Bytes bytes) { visit(bytes.subspan(kEthernetHeaderSize)); });
}

}  // namespace

CaptureClient::CaptureClient(const std::filesystem::path& run_directory, SwitchLabel label,
                             CapturePoint point)
    : control_(run_directory, label), is_host_port_(point.is_host_port), input_(kInputCapacity) {
  control_.SendRequest(
      {{"command", "capture"}, {is_host_port_ ? "host_port" : "link_port", point.port}});
}

bool CaptureClient::WaitForInput(Duration timeout) {
  PollSet poll_set;
  PollEvents events = 0;
  poll_set.Add(control_.connection(), POLLIN, events);
  return poll_set.Wait(timeout);
}

bool CaptureClient::ReadRemainingPackets(Duration timeout, const PacketHandler& handler) {
  shutdown(control_.connection().get(), SHUT_WR);
  while (!has_final_header_) {
    if (!WaitForInput(timeout) || !ReadPackets(timeout, handler)) return false;
  }
  return true;
}

bool CaptureClient::ReadPackets(Duration timeout, const PacketHandler& handler) {
  if (!WaitForInput(timeout)) return true;
  const ssize_t size =
      recv(control_.connection().get(), &input_[input_size_], input_.size() - input_size_, 0);
  if (size <= 0) return false;

  Bytes rest(input_.data(), input_size_ + size);
  for (CaptureRecordHeader header{}; rest.size() >= sizeof(header);) {
    std::memcpy(&header, rest.data(), sizeof(header));
    if (rest.size() < sizeof(header) + header.size) break;
    const Bytes record = rest.subspan(sizeof(header), header.size);
    rest = rest.subspan(sizeof(header) + header.size);
    missed_count_ += header.missed_count;
    has_final_header_ = header.is_final != 0;
    if (has_final_header_) break;
    const auto handle_packet = [&](Bytes packet) {
      handler(Duration(header.unix_time_ns), packet);
    };
    is_host_port_ ? handle_packet(record) : ForEachIpPacket(record, handle_packet);
  }
  std::memmove(input_.data(), rest.data(), rest.size());
  input_size_ = rest.size();
  return true;
}

}  // namespace suvi

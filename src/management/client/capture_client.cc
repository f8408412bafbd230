#include "management/client/capture_client.h"

#include <sys/socket.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "core/wire/data_record.h"
#include "daemon/io/poll_set.h"

namespace suvi {
namespace {

// Many times the largest record.
constexpr size_t kInputCapacity = 1 << 20;

}  // namespace

CaptureClient::CaptureClient(const std::filesystem::path& run_directory, SwitchId id,
                             CapturePoint point)
    : control_(run_directory, id), is_host_port_(point.is_host_port), input_(kInputCapacity) {
  control_.SendRequest(
      {{"command", "capture"}, {is_host_port_ ? "host_port" : "link_port", point.port}});
}

bool CaptureClient::ReadPackets(Duration timeout, const PacketHandler& handler) {
  PollSet poll_set;
  PollEvents events = 0;
  poll_set.Add(control_.connection(), POLLIN, events);
  if (!poll_set.Wait(timeout)) return true;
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
    if (is_host_port_) {
      handler(Duration(header.unix_time_ns), record);
    } else {
      DecodeDatagram(header, record, handler);
    }
  }
  std::memmove(input_.data(), rest.data(), rest.size());
  input_size_ = rest.size();
  return true;
}

void CaptureClient::DecodeDatagram(const CaptureRecordHeader& header, Bytes datagram,
                                   const PacketHandler& handler) {
  const auto parsed = ParseDatagram(datagram);
  const auto* records_header = std::get_if<RecordsHeader>(&parsed);
  if (records_header == nullptr) return;
  const size_t direction = header.is_outgoing != 0 ? 1 : 0;
  // A new session repeats the sequences of the last one.
  if (std::exchange(tokens_[direction], records_header->token) != records_header->token) {
    record_readers_[direction].Reset();
  }
  record_readers_[direction].Read(
      *records_header, datagram.subspan(kDatagramHeaderSize), [&](Bytes record) {
        const std::optional<RoutedRecord> routed = RoutedRecord::Parse(record);
        if (!routed || !routed->is_data()) return;
        const std::optional<DataRecord> data = ParseDataRecord(*routed);
        if (data && !data->ip_packet.empty()) {
          handler(Duration(header.unix_time_ns), data->ip_packet);
        }
      });
}

}  // namespace suvi

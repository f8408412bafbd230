#include "bench_host.h"

#include <netinet/ip.h>

#include <algorithm>

#include "base/system_time.h"
#include "core/wire/ip_packet.h"
#include "daemon/io/host_port_io.h"
#include "daemon/io/socket_calls.h"

namespace suvi {
namespace {

constexpr size_t kBufferSize = 128 << 10;
constexpr size_t kUdpHeaderSize = 8;
// A flow's two UDP ports, read as one number, are its index plus kFirstFlowPorts. The payload
// starts with the packet's sequence in its flow.
constexpr size_t kUdpOffset = kEthernetHeaderSize + kMinIpv4HeaderSize;
constexpr size_t kPayloadOffset = kUdpOffset + kUdpHeaderSize;
constexpr uint32_t kFirstFlowPorts = 0x40000000;
constexpr uint32_t kMaxFlowCount = 1 << 24;

std::vector<uint8_t> EncodeFrame(const Topology& topology, HostIndex host, const HostLoad& load) {
  const AddressPlan& addresses = topology.addresses;
  const HostLocation source = GetHostLocation(topology, host);
  std::vector<uint8_t> frame(kLengthPrefixSize + kPayloadOffset + load.payload_size);
  ByteWriter writer(frame.data());
  writer.Write<uint32_t>(kPayloadOffset + load.payload_size);
  writer.WriteBytes(AddressPlan::GetGatewayMac(source.rack));
  writer.Write<uint16_t>(0x0200);  // A locally administered MAC address.
  writer.Write<uint32_t>(host);
  writer.Write<uint16_t>(kIpv4EtherType);
  uint8_t* ip_header = &frame[writer.size()];
  writer.Write<uint16_t>(0x4500);
  writer.Write<uint16_t>(kMinIpv4HeaderSize + kUdpHeaderSize + load.payload_size);
  writer.Write<uint32_t>(0);
  writer.Write<uint8_t>(IPDEFTTL);
  writer.Write<uint8_t>(IPPROTO_UDP);
  writer.Write<uint16_t>(0);
  writer.Write<uint32_t>(addresses.GetHostAddress(source));
  writer.Write<uint32_t>(addresses.GetHostAddress(GetHostLocation(topology, load.destination)));
  StoreInteger<uint16_t>(ip_header + 10, ComputeChecksum({ip_header, kMinIpv4HeaderSize}));
  writer.Write<uint32_t>(kFirstFlowPorts);
  writer.Write<uint16_t>(kUdpHeaderSize + load.payload_size);
  return frame;
}

}  // namespace

BenchHost::BenchHost(FileDescriptor connection, const Topology& topology, HostIndex host,
                     const std::optional<HostLoad>& load)
    : connection_(std::move(connection)),
      load_(load),
      random_(host),
      input_(kBufferSize, error_count_) {
  if (!load) return;
  SetSocketOption(connection_, SOL_SOCKET, SO_SNDBUF, 512 << 10);
  const std::vector<uint8_t> frame = EncodeFrame(topology, host, *load);
  encoded_frame_size_ = frame.size();
  const double batch_size =
      load->rate ? load->rate->GetBytesIn(topology.settings.batch_interval.value()) : kBufferSize;
  while (output_.size() <=
         std::min(4 * static_cast<size_t>(batch_size), kBufferSize - frame.size())) {
    output_.insert(output_.end(), frame.begin(), frame.end());
  }
  next_sequences_.resize(load->flow_count);
}

void BenchHost::NumberFrames(size_t frame_count) {
  for (size_t index = 0; index < frame_count; ++index) {
    uint8_t* frame = &output_[index * encoded_frame_size_ + kLengthPrefixSize];
    const uint32_t flow = random_.DrawBelow(load_->flow_count);
    StoreInteger<uint32_t>(frame + kUdpOffset, kFirstFlowPorts + flow);
    StoreInteger<uint32_t>(frame + kPayloadOffset, next_sequences_[flow]++);
  }
  numbered_count_ += frame_count;
  unsent_output_ = Bytes(output_).first(frame_count * encoded_frame_size_);
}

bool BenchHost::SendFrames(Duration elapsed) {
  if (!load_) return false;
  if (unsent_output_.empty()) {
    size_t frame_count = output_.size() / encoded_frame_size_;
    if (load_->rate) {
      const auto due_size = static_cast<uint64_t>(load_->rate->GetBytesIn(elapsed));
      frame_count = std::min(
          frame_count, due_size / (encoded_frame_size_ - kLengthPrefixSize) - numbered_count_);
    }
    if (frame_count == 0) return false;
    NumberFrames(frame_count);
  }
  const ssize_t size = send(connection_.get(), unsent_output_.data(), unsent_output_.size(),
                            MSG_DONTWAIT | MSG_NOSIGNAL);
  if (size > 0) unsent_output_ = unsent_output_.subspan(size);
  return unsent_output_.empty() && !load_->rate;
}

bool BenchHost::ReceiveFrames() {
  const MutableBytes space = input_.PrepareInput();
  const ssize_t size = recv(connection_.get(), space.data(), space.size(), MSG_DONTWAIT);
  if (size <= 0) return false;
  input_.CommitInput(size);
  while (input_.HasFrame()) {
    const Bytes frame = input_.TakeFrame();
    if (LoadInteger<uint16_t>(&frame[kEthernetHeaderSize - 2]) != kIpv4EtherType) continue;
    const uint32_t flow =
        (LoadInteger<uint32_t>(&frame[kUdpOffset]) - kFirstFlowPorts) % kMaxFlowCount;
    const auto sequence = LoadInteger<uint32_t>(&frame[kPayloadOffset]);
    if (flow >= expected_sequences_.size()) expected_sequences_.resize(flow + 1);
    if (sequence != expected_sequences_[flow]) error_count_.Add();
    expected_sequences_[flow] = sequence + 1;
    received_count_.Add();
  }
  return static_cast<size_t>(size) == space.size();
}

std::jthread StartHostThread(std::vector<BenchHost*> hosts, Duration tick) {
  return std::jthread([hosts = std::move(hosts), tick](const std::stop_token& stop_token) {
    const TimePoint start_time = GetMonotonicTime();
    while (!stop_token.stop_requested()) {
      const TimePoint now = GetMonotonicTime();
      bool has_more_work = false;
      for (BenchHost* host : hosts) {
        has_more_work |= host->SendFrames(now - start_time);
        has_more_work |= host->ReceiveFrames();
      }
      if (!has_more_work) SleepUntil(now + tick);
    }
  });
}

}  // namespace suvi

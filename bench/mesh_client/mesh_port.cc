#include "mesh_port.h"

#include <fcntl.h>
#include <netinet/ether.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <sched.h>
#include <sys/un.h>

#include <array>
#include <cstring>
#include <numeric>
#include <vector>

#include "base/errors.h"
#include "base/file_descriptor.h"

namespace suvi {
namespace {

constexpr uint16_t kUdpPort = 5000;
constexpr size_t kBufferSize = 1 << 16;

struct [[gnu::packed]] StreamHeader {
  uint32_t frame_size;
  ether_header ethernet;
  iphdr ip;
  udphdr udp;
};

uint16_t ComputeChecksum(iphdr header) {
  const auto words = std::bit_cast<std::array<uint16_t, sizeof(iphdr) / 2>>(header);
  return (0xffff - std::accumulate(words.begin(), words.end(), 0U) % 0xffff) % 0xffff;
}

class StreamPort : public MeshPort {
 public:
  StreamPort(const std::string& socket_path, in_addr address, const std::string& gateway_mac) {
    socket_path.copy(socket_address_.sun_path, sizeof(socket_address_.sun_path) - 1);
    std::memcpy(header_.ethernet.ether_dhost, ether_aton(gateway_mac.c_str()), ETH_ALEN);
    header_.ethernet.ether_shost[0] = 2;
    header_.ethernet.ether_type = htons(ETHERTYPE_IP);
    header_.ip = {
        .ihl = 5, .version = 4, .ttl = 64, .protocol = IPPROTO_UDP, .saddr = address.s_addr};
    header_.udp.source = header_.udp.dest = htons(kUdpPort);
    if (!Connect()) throw OperationError("cannot connect to " + socket_path);
  }

  bool Send(in_addr destination, Bytes payload) override {
    if (!socket_.is_open() || output_.size() >= kBufferSize) return false;
    StreamHeader header = header_;
    header.frame_size = htonl(sizeof(header) - sizeof(header.frame_size) + payload.size());
    header.udp.len = htons(sizeof(udphdr) + payload.size());
    header.ip.tot_len = htons(sizeof(iphdr) + sizeof(udphdr) + payload.size());
    header.ip.daddr = destination.s_addr;
    header.ip.check = ComputeChecksum(header.ip);
    const auto bytes = std::bit_cast<std::array<uint8_t, sizeof(header)>>(header);
    output_.insert(output_.end(), bytes.begin(), bytes.end());
    output_.insert(output_.end(), payload.begin(), payload.end());
    frame_size_ = sizeof(header) + payload.size();
    return true;
  }

  bool Flush() override {
    if (output_.empty()) return true;
    const ssize_t size =
        send(socket_.get(), &output_[written_size_], output_.size() - written_size_, MSG_NOSIGNAL);
    if (size < 0) return false;
    written_size_ += size;
    const size_t offset = written_size_ - written_size_ % frame_size_;
    written_size_ -= offset;
    output_.erase(output_.begin(), output_.begin() + offset);
    return output_.empty();
  }

  [[nodiscard]] uint64_t disconnect_count() const override { return disconnect_count_; }

  void Receive(const std::function<void(Bytes)>& on_datagram) override {
    if (!socket_.is_open() && !Connect()) return;
    thread_local std::array<uint8_t, 4 * kBufferSize> buffer;
    const size_t old_size = partial_frame_.size();
    const ssize_t size = read(socket_.get(), &buffer[old_size], buffer.size() - old_size);
    if (size < 0 && errno == EAGAIN) return;
    if (size <= 0) return Disconnect();
    std::ranges::copy(partial_frame_, buffer.begin());
    Bytes input(buffer.data(), old_size + size);
    for (StreamHeader header; input.size() >= sizeof(header);) {
      std::memcpy(&header, input.data(), sizeof(header));
      const size_t total_size = sizeof(header.frame_size) + ntohl(header.frame_size);
      if (input.size() < total_size) break;
      if (header.ethernet.ether_type == htons(ETHERTYPE_IP) && header.ip.protocol == IPPROTO_UDP) {
        on_datagram(input.first(total_size).subspan(sizeof(header)));
      }
      input = input.subspan(total_size);
    }
    partial_frame_.assign(input.begin(), input.end());
  }

 private:
  bool Connect() {
    FileDescriptor connection(
        CheckSystemCall(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0), "socket"));
    if (connect(connection.get(), reinterpret_cast<const sockaddr*>(&socket_address_),
                sizeof(socket_address_)) == 0) {
      socket_ = std::move(connection);
    }
    return socket_.is_open();
  }

  void Disconnect() {
    ++disconnect_count_;
    socket_ = {};
    written_size_ = 0;
    partial_frame_.clear();
  }

  sockaddr_un socket_address_{.sun_family = AF_UNIX};
  StreamHeader header_{};
  FileDescriptor socket_;
  // Whole frames, all of one size, of which `written_size_` bytes are written.
  std::vector<uint8_t> output_;
  size_t frame_size_ = 0;
  size_t written_size_ = 0;
  uint64_t disconnect_count_ = 0;
  std::vector<uint8_t> partial_frame_;
};

class NamespacePort : public MeshPort {
 public:
  explicit NamespacePort(const std::string& namespace_path) {
    const FileDescriptor own_namespace(open("/proc/thread-self/ns/net", O_RDONLY));
    const FileDescriptor host_namespace(open(namespace_path.c_str(), O_RDONLY));
    CheckSystemCall(setns(host_namespace.get(), CLONE_NEWNET), namespace_path.c_str());
    socket_ = FileDescriptor(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0));
    CheckSystemCall(setns(own_namespace.get(), CLONE_NEWNET), "setns");
    const int buffer_size = 64 << 20;
    CheckSystemCall(
        setsockopt(socket_.get(), SOL_SOCKET, SO_RCVBUFFORCE, &buffer_size, sizeof(buffer_size)),
        "SO_RCVBUFFORCE");
    const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(kUdpPort)};
    CheckSystemCall(
        bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), "bind");
  }

  bool Send(in_addr destination, Bytes payload) override {
    const sockaddr_in address{AF_INET, htons(kUdpPort), destination};
    return sendto(socket_.get(), payload.data(), payload.size(), 0,
                  reinterpret_cast<const sockaddr*>(&address), sizeof(address)) >= 0;
  }

  void Receive(const std::function<void(Bytes)>& on_datagram) override {
    thread_local std::array<uint8_t, kBufferSize> buffer;
    for (ssize_t size = 0; (size = read(socket_.get(), buffer.data(), buffer.size())) >= 0;) {
      on_datagram(Bytes(buffer).first(size));
    }
  }

 private:
  FileDescriptor socket_;
};

}  // namespace

std::unique_ptr<MeshPort> OpenStreamPort(const std::string& socket_path, in_addr address,
                                         const std::string& gateway_mac) {
  return std::make_unique<StreamPort>(socket_path, address, gateway_mac);
}

std::unique_ptr<MeshPort> OpenNamespacePort(const std::string& namespace_path) {
  return std::make_unique<NamespacePort>(namespace_path);
}

}  // namespace suvi

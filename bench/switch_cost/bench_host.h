#pragma once

#include <optional>
#include <thread>
#include <vector>

#include "base/counter.h"
#include "base/file_descriptor.h"
#include "base/random.h"
#include "daemon/io/client_frame_buffer.h"
#include "management/topology/topology.h"

namespace suvi {

struct HostLoad {
  HostIndex destination = 0;
  size_t payload_size = 1400;
  // Each packet belongs to a flow drawn at random.
  uint32_t flow_count = 1;
  // Of Ethernet frames. If empty, only backpressure limits the host.
  std::optional<Rate> rate;
};

// A stream client that costs far less per packet than a switch. It receives from one other host,
// and checks that each flow's packets arrive in order and without a gap.
class BenchHost {
 public:
  BenchHost(FileDescriptor connection, const Topology& topology, HostIndex host,
            const std::optional<HostLoad>& load);
  BenchHost(const BenchHost&) = delete;
  BenchHost& operator=(const BenchHost&) = delete;

  // Sends what is due `elapsed` after the start. Returns whether the socket may take more.
  bool SendFrames(Duration elapsed);
  // Returns whether the socket may have more.
  bool ReceiveFrames();

  [[nodiscard]] uint64_t received_count() const { return received_count_.Get(); }
  [[nodiscard]] uint64_t error_count() const { return error_count_.Get(); }

 private:
  void NumberFrames(size_t frame_count);

  FileDescriptor connection_;
  std::optional<HostLoad> load_;
  Random random_;
  size_t encoded_frame_size_ = 0;
  std::vector<uint8_t> output_;
  Bytes unsent_output_;
  uint64_t numbered_count_ = 0;
  std::vector<uint32_t> next_sequences_;

  Counter received_count_;
  Counter error_count_;
  ClientFrameBuffer input_;
  std::vector<uint32_t> expected_sequences_;
};

// Serves `hosts` from a thread, which sleeps for `tick` whenever none of them has more to do.
std::jthread StartHostThread(std::vector<BenchHost*> hosts, Duration tick);

}  // namespace suvi

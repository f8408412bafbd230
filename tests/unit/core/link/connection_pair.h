// Two LinkConnections whose datagrams a test carries, edits or loses.
#pragma once

#include <gtest/gtest.h>

#include <functional>

#include "core/link/link_connection.h"
#include "test_context.h"

namespace suvi {

using Buffer = std::vector<uint8_t>;

class DatagramRecorder : public LinkPorts {
 public:
  [[nodiscard]] PortStatus GetPortStatus(PortIndex /*port*/) const override { return {}; }

  void SendDatagrams(PortIndex /*port*/, const DatagramBatch& batch) override {
    EXPECT_LE(batch.size, DatagramBatch::kMaxSize);
    EXPECT_LE(batch.size, DatagramBatch::kMaxDatagramCount * batch.datagram_size);
    datagrams.emplace_back();
    for (const iovec& piece : batch.pieces) {
      if (datagrams.back().size() == batch.datagram_size) datagrams.emplace_back();
      const auto* bytes = static_cast<const uint8_t*>(piece.iov_base);
      datagrams.back().insert(datagrams.back().end(), bytes, bytes + piece.iov_len);
      EXPECT_LE(datagrams.back().size(), batch.datagram_size);
    }
  }

  std::vector<Buffer> datagrams;
};

inline SwitchConfig MakeLinkConfig(SwitchId id, Protection protection = Protection::kSealed) {
  SwitchConfig config = MakeTestConfig(id);
  config.name = id == 0 ? "left" : "right";
  config.ports[0].neighbor_name = id == 0 ? "right" : "left";
  config.settings.underlay_mtu = 1500;
  if (protection != Protection::kToken) {
    config.endpoint.address = 1 + id;
    config.ports[0].neighbor_endpoint.address = 2 - id;
  }
  if (protection == Protection::kSealed) config.key[0] = 1;
  return config;
}

// A record of `size` bytes, at least 7, that differs for each `number`.
inline Buffer MakeRecord(size_t size, uint32_t number = 0) {
  Buffer record(size, 'x');
  StoreInteger<uint16_t>(&record[1], size);
  StoreInteger<uint32_t>(&record[3], number);
  return record;
}

struct LinkEnd : RecordListener {
  explicit LinkEnd(const SwitchConfig& config, uint64_t seed) : test(config, seed) {
    // DescribeLinkRefusal reads this counter, which a Link would keep.
    test.counters->links[0].session_reset_count.Add();
  }

  bool HandleRecord(PortIndex /*port*/, Bytes record) override {
    records.emplace_back(record.begin(), record.end());
    return true;
  }

  bool Receive(const Buffer& datagram) {
    const bool is_accepted = connection.OpenDatagram(datagram);
    if (is_accepted) connection.ReadRecords(*this);
    return is_accepted;
  }

  // Runs one batch, and returns its datagrams.
  std::vector<Buffer> Transmit(bool is_period_start, const Buffer& record = {}) {
    control_byte_count += connection.SendControlDatagrams(is_period_start);
    if (is_up() && !record.empty()) {
      connection.BeginRecords(writer);
      writer.AddRecord(record);
      connection.FinishRecords(writer);
    }
    return std::exchange(wire.datagrams, {});
  }

  [[nodiscard]] bool is_up() const { return connection.session_id() != 0; }
  [[nodiscard]] const ReasonCounters<IgnoreReason>& ignored() const {
    return test.counters->ignored_datagrams;
  }
  [[nodiscard]] uint64_t underlay_mtu() const { return test.counters->links[0].underlay_mtu.Get(); }
  [[nodiscard]] std::string DescribeRefusal() const {
    return DescribeLinkRefusal(*test.counters, 0, test.context.config.ports[0].neighbor_name);
  }

  TestContext test;
  DatagramRecorder wire;
  DatagramWriter writer{test.context, wire};
  LinkConnection connection{test.context, 0, wire};
  std::vector<Buffer> records;
  size_t control_byte_count = 0;
};

struct ConnectionPair {
  explicit ConnectionPair(Protection protection = Protection::kSealed)
      : ConnectionPair(MakeLinkConfig(0, protection), MakeLinkConfig(1, protection)) {}
  ConnectionPair(const SwitchConfig& left_config, const SwitchConfig& right_config)
      : left(std::make_unique<LinkEnd>(left_config, 1)),
        right(std::make_unique<LinkEnd>(right_config, 2)) {}

  // In each period both ends send a record of `record_size` bytes.
  void RunPeriods(int period_count, size_t record_size = 13) {
    for (int period = 0; period < period_count; ++period) {
      Carry(left->Transmit(true, MakeRecord(record_size)), *right);
      Carry(right->Transmit(true, MakeRecord(record_size)), *left);
      Carry(left->Transmit(false), *right);
      Carry(right->Transmit(false), *left);
    }
  }

  void Carry(const std::vector<Buffer>& datagrams, LinkEnd& receiver) const {
    for (const Buffer& datagram : datagrams) {
      if (is_delivered(datagram, receiver)) receiver.Receive(datagram);
    }
  }

  // True if a record of `size` bytes passes in each direction, without loss.
  [[nodiscard]] bool CarriesRecords(size_t size = 100) {
    left->records.clear();
    right->records.clear();
    RunPeriods(1, size);
    const std::vector<Buffer> expected = {MakeRecord(size)};
    return left->records == expected && right->records == expected;
  }

  std::unique_ptr<LinkEnd> left;
  std::unique_ptr<LinkEnd> right;
  std::function<bool(const Buffer&, const LinkEnd& receiver)> is_delivered =
      [](const Buffer& /*datagram*/, const LinkEnd& /*receiver*/) { return true; };
};

}  // namespace suvi

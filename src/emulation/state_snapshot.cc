// The snapshots of SharedState. One is a sequence of 64-bit words, each as a varint; a zero is
// followed by the number of further zeros. Structures of counters are copied word by word, so that
// a new counter needs no code here.
#include <bit>
#include <utility>

#include "base/errors.h"
#include "core/wire/byte_io.h"
#include "emulation/shared_state.h"

namespace suvi {
namespace {

constexpr size_t kMaxVarintSize = 10;

class SnapshotWriter {
 public:
  static constexpr bool kIsReading = false;

  SnapshotWriter(TimePoint now, bool has_events) : now_(now), has_events_(has_events) {}

  [[nodiscard]] TimePoint now() const { return now_; }
  [[nodiscard]] bool has_events() const { return has_events_; }

  // Returns `value`, which is at most `limit`.
  uint64_t TransferWord(uint64_t value, uint64_t limit = UINT64_MAX) {
    value = std::min(value, limit);
    if (value == 0) {
      if (zero_count_++ == 0) WriteVarint(0);
    } else {
      FinishZeros();
      WriteVarint(value);
    }
    return value;
  }
  std::vector<uint8_t> Finish() {
    FinishZeros();
    return std::move(bytes_);
  }

 private:
  void FinishZeros() {
    if (zero_count_ > 0) WriteVarint(std::exchange(zero_count_, 0) - 1);
  }
  void WriteVarint(uint64_t value) {
    std::array<uint8_t, kMaxVarintSize> buffer;
    ByteWriter writer(buffer.data());
    writer.WriteVarint(value);
    bytes_.insert(bytes_.end(), buffer.data(), buffer.data() + writer.size());
  }

  TimePoint now_;
  bool has_events_;
  std::vector<uint8_t> bytes_;
  uint64_t zero_count_ = 0;
};

class SnapshotReader {
 public:
  static constexpr bool kIsReading = true;

  explicit SnapshotReader(Bytes bytes) : reader_(bytes) {}

  [[nodiscard]] static TimePoint now() { return {}; }
  [[nodiscard]] static bool has_events() { return false; }

  // Returns the next word instead of `value`.
  uint64_t TransferWord(uint64_t /*value*/, uint64_t limit = UINT64_MAX) {
    if (zero_count_ > 0) {
      --zero_count_;
      return 0;
    }
    const uint64_t value = ReadVarint();
    if (value == 0) zero_count_ = ReadVarint();
    RequireValid(!reader_.failed() && value <= limit);
    return value;
  }
  void Finish() const { RequireValid(zero_count_ == 0 && reader_.rest().empty()); }

 private:
  static void RequireValid(bool is_valid) {
    if (!is_valid) throw OperationError("its answer is malformed");
  }
  // ByteReader's takes only 63 bits.
  uint64_t ReadVarint() {
    uint64_t value = 0;
    for (int shift = 0;; shift += 7) {
      RequireValid(shift < 64);
      const auto byte = reader_.Read<uint8_t>();
      value |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
  }

  ByteReader reader_;
  uint64_t zero_count_ = 0;
};

template <typename Archive, typename T>
void TransferValue(Archive& archive, SharedValue<T>& field, uint64_t limit = UINT64_MAX) {
  const auto value = static_cast<T>(archive.TransferWord(field.Get(), limit));
  if (Archive::kIsReading && value != T()) field.Set(value);
}

// The low bytes of a round number are zero, so they become the high ones.
template <typename Archive>
void TransferValue(Archive& archive, SharedValue<double>& field) {
  const uint64_t word =
      archive.TransferWord(__builtin_bswap64(std::bit_cast<uint64_t>(field.Get())));
  if (Archive::kIsReading) field.Set(std::bit_cast<double>(__builtin_bswap64(word)));
}

// From `first` through `last`, the memory must hold only 8-byte SharedValues of which any bits are
// valid.
template <typename Archive, typename First, typename Last>
void TransferWords(Archive& archive, First& first, Last& last) {
  static_assert(alignof(First) == alignof(Counter) && alignof(Last) == alignof(Counter));
  for (Counter& word :
       std::span(reinterpret_cast<Counter*>(&first), reinterpret_cast<Counter*>(&last + 1))) {
    TransferValue(archive, word);
  }
}

template <typename Archive, typename Counters>
void TransferWords(Archive& archive, Counters& counters) {
  TransferWords(archive, counters, counters);
}

template <typename Archive>
void TransferDrain(Archive& archive, Drain& drain) {
  const bool is_drained = archive.TransferWord(drain.Get(archive.now()), 1) != 0;
  if (Archive::kIsReading) drain.Set(is_drained);
}

// Above the monotonic clock of any machine, and far from an overflow of sums and differences.
constexpr uint64_t kMaxTimeNs = uint64_t{1} << 61;

template <typename Archive>
Duration TransferDuration(Archive& archive, Duration duration) {
  return Duration(archive.TransferWord(duration.count(), kMaxTimeNs));
}

template <typename Archive>
void TransferEntry(Archive& archive, Event& event) {
  event.time = TimePoint(TransferDuration(archive, event.time.time_since_epoch()));
  event.duration = TransferDuration(archive, event.duration);
  event.subject = archive.TransferWord(event.subject, UINT32_MAX);
  event.kind = EventKind(archive.TransferWord(static_cast<uint8_t>(event.kind), UINT8_MAX));
}

template <typename Archive>
void TransferEntry(Archive& archive, LinkMismatch& mismatch) {
  mismatch.port = archive.TransferWord(mismatch.port, UINT8_MAX);
  for (const std::span<char> text :
       {std::span<char>(mismatch.setting), std::span<char>(mismatch.local_value),
        std::span<char>(mismatch.neighbor_value)}) {
    // Only ASCII is certain to be valid in JSON. The last byte stays zero.
    for (char& byte : text.first(text.size() - 1))
      byte = static_cast<char>(archive.TransferWord(static_cast<uint8_t>(byte), INT8_MAX));
  }
}

// The entries keep their indexes.
template <typename Archive, typename Entry, size_t kCapacity>
void TransferRing(Archive& archive, SharedRing<Entry, kCapacity>& ring, size_t max_count) {
  const uint64_t end = archive.TransferWord(ring.count(), kMaxTimeNs);
  const uint64_t count = archive.TransferWord(max_count, std::min<uint64_t>(end, kCapacity - 1));
  if constexpr (Archive::kIsReading) ring.SkipEntries(end - count);
  for (uint64_t index = end - count; index < end; ++index) {
    // A reader of another process can miss an entry that is being overwritten.
    const std::optional<Entry> found = ring.Find(index);
    const bool is_present = archive.TransferWord(found.has_value(), 1) != 0;
    Entry entry = found.value_or(Entry{});
    if (is_present) TransferEntry(archive, entry);
    if constexpr (Archive::kIsReading) is_present ? ring.Append(entry) : ring.SkipEntries(1);
  }
}

}  // namespace

template <typename Archive>
void SharedState::TransferSnapshot(Archive& archive) const {
  if (archive.TransferWord(kLayoutVersion) != kLayoutVersion ||
      archive.TransferWord(sizeof(Header)) != sizeof(Header)) {
    throw OperationError("it runs a release with another layout of its state");
  }
  SwitchCounters& counters = header_->counters;
  TransferWords(archive, counters.accepted, counters.placement);
  // As in Fabric::ReadCounters.
  TransferValue(archive, counters.accepted);
  TransferDrain(archive, header_->is_drained);
  const TimePoint batch_time(
      TransferDuration(archive, header_->service.last_time.Get().time_since_epoch()));
  const size_t port_count = archive.TransferWord(header_->port_count, kMaxLinksPerSwitch);
  if constexpr (Archive::kIsReading) {
    header_->service.last_time.Set(batch_time);
    header_->port_count = header_->max_port_count = port_count;
  }
  bool has_mismatch = archive.has_events();
  for (size_t port = 0; port < port_count; ++port) {
    ConfiguredLink& link = header_->links[port];
    TransferValue(archive, link.is_valid, 1);
    const SwitchLabel label = archive.TransferWord(link.neighbor_label, UINT16_MAX);
    if constexpr (Archive::kIsReading) link.neighbor_label = label;
    WireControl& control = header_->wire_controls[port];
    TransferValue(archive, control.rate_bps);
    TransferValue(archive, control.delay_ns, kMaxTimeNs);
    TransferValue(archive, control.loss_fraction);
    TransferValue(archive, control.is_outgoing_cut, 1);
    TransferDrain(archive, control.is_drained);
    WireCounters& wire = header_->wire_counters[port];
    TransferWords(archive, wire.tx_bytes, wire.tx_data_packets);
    TransferWords(archive, counters.links[port]);
    has_mismatch |= counters.links[port].mismatch_number.Get() != 0;
  }
  for (size_t port = 0; port < kMaxHostsPerRack; ++port) {
    TransferValue(archive, counters.is_host_connected[port], 1);
    TransferValue(archive, counters.is_host_port_failed[port], 1);
    TransferWords(archive, counters.host_ports[port]);
    TransferWords(archive, counters.host_classes[port]);
  }
  TransferRing(archive, counters.mismatches, has_mismatch ? SIZE_MAX : 0);
  TransferRing(archive, counters.events, archive.has_events() ? SIZE_MAX : 0);
}

std::vector<uint8_t> SharedState::FormatSnapshot(TimePoint now, bool has_events) const {
  SnapshotWriter writer(now, has_events);
  TransferSnapshot(writer);
  return writer.Finish();
}

SharedState SharedState::ParseSnapshot(Bytes snapshot, MutableBytes memory) {
  reinterpret_cast<Header*>(memory.data())->layout_version = kLayoutVersion;
  const SharedState state(memory);
  SnapshotReader reader(snapshot);
  state.TransferSnapshot(reader);
  reader.Finish();
  return state;
}

}  // namespace suvi

// Recovery of a host port's input file after kills between any two calls, with any damage. The
// frames that the port returns are unchanged and in order, and every other one is counted once.
#include <algorithm>
#include <cstring>
#include <deque>

#include "core/wire/byte_io.h"
#include "daemon/io/frame_buffer.h"
#include "daemon/io/tap_frame_store.h"
#include "daemon/io/tap_queue_layout.h"
#include "daemon/socket_test_support.h"
#include "fuzz_support.h"

namespace suvi {
namespace {

constexpr size_t kReadSize = 8192;
constexpr size_t kMaxTapFrameSize = 1640;
constexpr int kMaxStepCount = 200;

// The host, the core and the file system around one port.
class PortFixture {
 public:
  explicit PortFixture(ByteReader& input) : input_(input) {}

  [[nodiscard]] const PortStorage& storage() const { return storage_; }

  std::string MakeFrame() {
    const std::string label = std::to_string(++made_count_);
    return label + std::string(size_t{6} * input_.Read<uint8_t>(), label.back());
  }
  // The port has read all of `frame`. An empty one stands for an invalid length.
  void RecordRead(const std::string& frame) {
    ++read_count_;
    if (!frame.empty()) pending_frames_.push_back(frame);
  }
  // For a frame of which the port has read only a part.
  void RecordReadIfCounted() {
    if (storage_.rx_frames() + storage_.counters.refused.GetTotal() > read_count_) ++read_count_;
  }
  void TakeFrame(Bytes frame) {
    const auto match = std::ranges::find(pending_frames_, AsText(frame.data(), frame.size()));
    AbortUnless(match != pending_frames_.end());
    pending_frames_.erase(pending_frames_.begin(), match + 1);
    test_storage_.CountFrame();
  }
  // The kill came between a commit and the update of its counter.
  void RevertRefusals(const ReasonCounters<RefusalReason>& earlier_counts) {
    storage_.counters.refused = earlier_counts;
  }

  // For a time at which no process has the file open.
  void PrepareRestart() {
    storage_.commits.RedoRefusals(storage_.counters);
    const std::filesystem::path& path = storage_.input_path;
    const std::filesystem::path copy_path = path.string() + ".copy";
    const int choice = input_.Read<uint8_t>() % 8;
    const size_t offset = input_.Read<uint16_t>() % std::filesystem::file_size(path);
    constexpr auto kOverwrite = std::filesystem::copy_options::overwrite_existing;
    if (choice == 3) std::filesystem::copy(path, copy_path, kOverwrite);
    if (choice == 4 && exists(copy_path)) std::filesystem::copy(copy_path, path, kOverwrite);
    if (choice == 5) MemoryMap::OpenFile(path).bytes()[offset] = input_.Read<uint8_t>();
    if (choice == 6) std::filesystem::resize_file(path, offset);
    if (choice == 7) std::filesystem::remove(path);
    may_lose_input |= choice > 3;
  }

  void CheckCounters() const {
    const ReasonCounters<RefusalReason>& refused = storage_.counters.refused;
    AbortUnless(storage_.rx_frames() + refused.GetTotal() == read_count_);
    AbortUnless(may_lose_input || refused[RefusalReason::kInputLost].Get() == 0);
  }

  bool may_lose_input = false;

 private:
  ByteReader& input_;
  TestStorage test_storage_;
  PortStorage storage_ = test_storage_.Get();
  size_t made_count_ = 0;
  size_t read_count_ = 0;
  std::deque<std::string> pending_frames_;
};

// One connection's bytes, produced on demand.
class HostStream {
 public:
  void Read(ByteReader& input, PortFixture& fixture, mmsghdr& message) {
    const iovec piece = *message.msg_hdr.msg_iov;
    const size_t size = std::min<size_t>(input.Read<uint16_t>() % kReadSize, piece.iov_len);
    for (uint32_t& offset = message.msg_len; offset < size;) {
      if (unread_.empty()) {
        frame_ = input.Read<uint8_t>() % 8 == 1 ? "" : fixture.MakeFrame();
        unread_ = EncodeFrame(frame_);
      }
      const size_t count = unread_.copy(static_cast<char*>(piece.iov_base) + offset, size - offset);
      offset += count;
      if (unread_.erase(0, count).empty()) fixture.RecordRead(frame_);
    }
  }

  [[nodiscard]] bool has_partial_frame() const { return !unread_.empty(); }

 private:
  std::string frame_;
  std::string unread_;
};

// Returns when the process is killed.
void RunStreamProcess(ByteReader& input, PortFixture& fixture, HostStream& stream, int step_count) {
  FrameBuffer buffer(fixture.storage(), kReadSize, /*has_stream_ended=*/false);
  for (int step = 1; step <= step_count; ++step) {
    const int kill_point = step == step_count ? input.Read<uint8_t>() % 3 : -1;
    if (input.Read<uint8_t>() % 4 == 1) {
      buffer.ReleaseReadBuffer();
      // Another port reads.
      fixture.storage().commits.BeginRead();
      fixture.storage().commits.read_buffer.fill(0);
    }
    if (buffer.HasFrame()) {
      const Bytes frame = buffer.TakeFrame();
      if (kill_point != 0) fixture.TakeFrame(frame);
      continue;
    }
    stream.Read(input, fixture, buffer.PrepareInput());
    if (kill_point == 0) return;
    const auto refused = fixture.storage().counters.refused;
    buffer.CommitInput();
    if (kill_point == 1) fixture.RevertRefusals(refused);
  }
}

void FuzzStreamPort(ByteReader& input, PortFixture& fixture) {
  HostStream stream;
  for (int count = input.Read<uint8_t>() % 8; count >= 0; --count) {
    RunStreamProcess(input, fixture, stream, input.Read<uint8_t>() % kMaxStepCount);
    fixture.PrepareRestart();
    if (count > 0 && input.Read<uint8_t>() % 4 != 1) continue;
    // The holders have died too. An incomplete frame counts only if the file is lost as well.
    const PortStorage& storage = fixture.storage();
    FrameBuffer buffer(storage, kReadSize, /*has_stream_ended=*/true);
    while (buffer.HasFrame()) fixture.TakeFrame(buffer.TakeFrame());
    if (stream.has_partial_frame()) fixture.RecordReadIfCounted();
    stream = {};
  }
}

// Gives the last read a slot, if it has none. A full store keeps it, or refuses it if `can_refuse`.
void StoreRead(TapFrameStore& store, std::vector<TapFrameStore::Slot*>& slots,
               bool can_refuse = false) {
  const auto read = store.GetInterruptedRead();
  if (!read) return;
  if (auto* slot = store.Add(read->first, read->second, {}, {})) return slots.push_back(slot);
  can_refuse ? store.Refuse(read->first) : store.KeepRead(read->first);
}

// Returns the frames of the previous process, with that of its interrupted read if it fits.
std::vector<TapFrameStore::Slot*> RecoverSlots(TapFrameStore& store) {
  std::vector<TapFrameStore::Slot*> slots = store.Recover();
  StoreRead(store, slots);
  return slots;
}

void RunTapProcess(ByteReader& input, PortFixture& fixture, TapReadTotals& device_totals,
                   int step_count) {
  TapFrameStore store(fixture.storage(), kMaxTapFrameSize, /*max_frame_count=*/20);
  std::vector<TapFrameStore::Slot*> slots = RecoverSlots(store);
  for (int step = 1; step <= step_count; ++step) {
    const int kill_point = step == step_count ? input.Read<uint8_t>() % 4 : -1;
    const int action = input.Read<uint8_t>() % 4;
    const auto refused = fixture.storage().counters.refused;
    if (action < 2 && !slots.empty()) {
      const Bytes frame = store.GetFrame(*slots.front());
      store.Remove(*slots.front(), /*is_taken=*/action == 0);
      slots.erase(slots.begin());
      if (action == 0 && kill_point != 0) fixture.TakeFrame(frame);
    } else if (store.GetInterruptedRead()) {
      StoreRead(store, slots, /*can_refuse=*/action == 3);
    } else {
      const std::string frame = fixture.MakeFrame();
      const auto [header, buffer] = store.BeginRead(kUnpausedQueue);
      std::ranges::fill(header, 0);
      std::ranges::copy(frame, buffer.begin());
      fixture.RecordRead(frame);
      device_totals = {device_totals.count + 1, device_totals.size + frame.size()};
      if (kill_point == 0) return;
      const FrameSegmenter read({}, buffer.first(frame.size()));
      store.FinishRead(read, frame.size());
      if (kill_point == 1) return;
      StoreRead(store, slots, /*can_refuse=*/action == 3);
    }
    if (kill_point == 2) fixture.RevertRefusals(refused);
  }
}

void FuzzTapPort(ByteReader& input, PortFixture& fixture) {
  TapReadTotals device_totals;
  for (int count = input.Read<uint8_t>() % 8; count >= 0; --count) {
    RunTapProcess(input, fixture, device_totals, input.Read<uint8_t>() % kMaxStepCount);
    fixture.PrepareRestart();
    fixture.storage().CommitTapReadTotals(device_totals, /*is_same_device=*/true);
  }
  TapFrameStore store(fixture.storage(), kMaxTapFrameSize, /*max_frame_count=*/20);
  for (const TapFrameStore::Slot* slot : RecoverSlots(store))
    fixture.TakeFrame(store.GetFrame(*slot));
  if (const auto read = store.GetInterruptedRead()) fixture.TakeFrame(read->first.buffer());
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  ByteReader input({data, size});
  PortFixture fixture(input);
  (input.Read<uint8_t>() % 2 == 0 ? FuzzStreamPort : FuzzTapPort)(input, fixture);
  fixture.CheckCounters();
  return 0;
}

}  // namespace suvi

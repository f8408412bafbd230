// The messages of the port holders, and the description of a port that an entry carries. A message
// is skipped or is sent again byte for byte, and no descriptor leaks.
#include <fcntl.h>
#include <sys/socket.h>

#include "core/wire/byte_io.h"
#include "daemon/handover/process_state.h"
#include "daemon/holder/holder_protocol.h"
#include "daemon/io/descriptor_passing.h"
#include "fuzz_support.h"

namespace suvi {
namespace {

constexpr size_t kMaxDescriptorCount = 3;

void DecodeOrRefuse(const std::string& text) try {
  const std::string encoded_state = EncodeHostIoState(DecodeHostIoState(text));
  AbortUnless(EncodeHostIoState(DecodeHostIoState(encoded_state)) == encoded_state);
} catch (const OperationError&) {
  // The text is malformed.
}

// Random bytes would seldom get beyond the CBOR parser.
std::string EditValidState(ByteReader input) {
  std::string text = EncodeHostIoState({.socket_path = "h0.sock", .connection_ids = {2, 3}});
  for (int count = input.Read<uint8_t>() % 4; count > 0; --count) {
    const size_t offset = input.Read<uint8_t>() % text.size();
    text[offset] = input.Read<uint8_t>();
  }
  return text;
}

void ExchangeMessage(const FileDescriptor& sender, const FileDescriptor& receiver, Bytes bytes,
                     size_t descriptor_count) {
  std::vector<FileDescriptor> descriptors;
  while (descriptors.size() < descriptor_count) descriptors.emplace_back(dup(sender.get()));
  AbortUnless(SendWithDescriptors(sender, bytes, descriptors));
  HolderMessage message;
  if (ReceiveHolderMessage(receiver, message) != ReceiveStatus::kReceived) return;
  AbortUnless(message.kind <= HolderMessageKind::kEnd && message.port < kMaxHostsPerRack &&
              message.descriptors.size() == descriptor_count);
  AbortUnless(SendHolderMessage(receiver, message));
  std::vector<uint8_t> echo(bytes.size() + 1);
  echo.resize(ReceiveWithDescriptors(sender, echo).size);
  AbortUnless(std::ranges::equal(echo, bytes));
  DecodeOrRefuse(message.text);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::array<int, 2> ends{};
  AbortUnless(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends.data()) == 0);
  const FileDescriptor sender(ends[0]);
  const FileDescriptor receiver(ends[1]);
  const int free_number = FileDescriptor(dup(sender.get())).get();
  ExchangeMessage(sender, receiver, {data, size}, size % (kMaxDescriptorCount + 1));
  AbortUnless(FileDescriptor(dup(sender.get())).get() == free_number);
  DecodeOrRefuse(EditValidState(ByteReader({data, size})));
  return 0;
}

}  // namespace suvi

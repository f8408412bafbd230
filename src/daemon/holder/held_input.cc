#include "daemon/holder/held_input.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "daemon/holder/holder_requests.h"
#include "daemon/io/class_connection.h"
#include "daemon/io/descriptor_passing.h"
#include "daemon/io/frame_cursor.h"

namespace suvi {
namespace {

uint64_t CountQueuedFrames(const FileDescriptor& socket, const StreamPosition& position) {
  int queued_size = 0;
  if (ioctl(socket.get(), FIONREAD, &queued_size) != 0 || queued_size == 0) return 0;
  std::vector<uint8_t> bytes(position.prefix_size + queued_size);
  std::copy_n(position.prefix.begin(), position.prefix_size, bytes.begin());
  // Unlike recvmmsg, recv reports ECONNRESET only after the data.
  const ssize_t size =
      recv(socket.get(), &bytes[position.prefix_size], queued_size, MSG_PEEK | MSG_DONTWAIT);
  bytes.resize(position.prefix_size + std::max<ssize_t>(size, 0));
  const FrameCursor::Totals totals = FrameCursor{bytes, position.skip_size}.ScanRest();
  return totals.frame_count + (totals.end.is_in_frame ? 1 : 0);
}

bool HasHeldClient(const HostIoState& state) {
  if (state.is_tap || state.descriptors.empty()) return false;
  const auto is_open = [](const FileDescriptor& socket) {
    pollfd entry{.fd = socket.get()};
    return poll(&entry, 1, 0) == 0;
  };
  return WaitForInput(state.descriptors[0], 0) ||
         std::ranges::any_of(std::span(state.descriptors).subspan(1), is_open);
}

}  // namespace

uint64_t CountHeldFrames(const HostIoState& state, const PortStorage& storage) {
  if (state.is_tap || state.descriptors.empty()) return 0;
  uint64_t frame_count = WaitForInput(state.descriptors[0], 0) ? 1 : 0;
  for (size_t index = 0; index < state.connection_ids.size(); ++index) {
    const FileDescriptor& socket = state.descriptors[index + 1];
    const PortStorage class_storage = storage.SelectStreamClass(GetConnectionClass(socket));
    class_storage.CommitStreamRead();
    StreamCommits& commits = class_storage.stream_commits();
    const bool was_read = state.connection_ids[index] == commits.entry_id.Get();
    frame_count += CountQueuedFrames(socket, was_read ? commits.input.Get().end : StreamPosition());
  }
  return frame_count;
}

std::bitset<kMaxHostsPerRack> FindHeldClients(const std::filesystem::path& directory,
                                              const std::string& switch_name,
                                              const ProcessCommits& commits) {
  std::bitset<kMaxHostsPerRack> has_client;
  for (size_t port = 0;
       const HostIoState& state : FetchHeldPorts(directory, switch_name, commits)) {
    has_client[port++] = HasHeldClient(state);
  }
  return has_client;
}

}  // namespace suvi

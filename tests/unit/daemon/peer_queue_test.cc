#include "daemon/io/peer_queue.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/socket.h>

#include <filesystem>
#include <thread>

#include "daemon/io/socket_calls.h"

namespace suvi {
namespace {

TEST(PeerQueueTest, PeerIsVisibleExactlyIfItsQueueCanBeRead) {
  const std::string path =
      std::filesystem::temp_directory_path() / ("suvi-peer-" + std::to_string(getpid()));
  const FileDescriptor listener = ListenOnUnixSocket(path);
  for (const bool has_own_namespace : {false, true}) {
    FileDescriptor client;
    std::jthread([&] {
      // Without privileges, the second round repeats the first.
      if (has_own_namespace) unshare(CLONE_NEWNET);
      client = FileDescriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
    }).join();
    ASSERT_EQ(ConnectUnixSocket(client, path), 0);
    const FileDescriptor accepted(accept(listener.get(), nullptr, nullptr));
    ASSERT_TRUE(accepted.is_open());
    EXPECT_EQ(IsPeerVisible(accepted), QueryPeerUnreadSize(accepted).has_value());
  }
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace suvi

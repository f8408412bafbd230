#include "daemon/io/poll_set.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include "daemon/socket_test_support.h"

namespace suvi {
namespace {

class PollSetTest : public testing::Test {
 protected:
  bool PollListeners(bool includes_first = true) {
    poll_set_.Clear();
    if (includes_first) poll_set_.AddListener(first_, first_status_);
    poll_set_.AddListener(second_, second_status_);
    poll_set_.Wait(Duration::zero());
    return poll_set_.HasUrgentEvent();
  }

  SocketDirectory directory_;
  const std::string first_path_ = directory_.path() / "first";
  FileDescriptor first_ = ListenOnUnixSocket(first_path_);
  FileDescriptor second_ = ListenOnUnixSocket(directory_.path() / "second");
  ListenerStatus first_status_;
  ListenerStatus second_status_;
  PollSet poll_set_;
};

TEST_F(PollSetTest, ReportsAConnectionOnlyWhileItsListenerIsInTheSet) {
  EXPECT_FALSE(PollListeners());
  const FileDescriptor client = ConnectClient(first_path_);
  EXPECT_TRUE(PollListeners());
  EXPECT_TRUE(first_status_.may_have_connection);
  EXPECT_FALSE(PollListeners(/*includes_first=*/false));
  EXPECT_TRUE(PollListeners());
}

TEST_F(PollSetTest, PollsANewListenerThatReusesADescriptorNumber) {
  EXPECT_FALSE(PollListeners());
  ASSERT_EQ(dup2(ListenOnUnixSocket(first_path_).get(), first_.get()), first_.get());
  first_status_ = {};
  const FileDescriptor client = ConnectClient(first_path_);
  EXPECT_TRUE(PollListeners());
}

TEST_F(PollSetTest, ReportsAConnectionAtTheDescriptorLimit) {
  const FileDescriptor client = ConnectClient(first_path_);
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit reached_limit{static_cast<rlim_t>(client.get() + 1), limit.rlim_max};
  poll_set_.AddListener(first_, first_status_);
  setrlimit(RLIMIT_NOFILE, &reached_limit);
  poll_set_.Wait(Duration::zero());
  setrlimit(RLIMIT_NOFILE, &limit);
  EXPECT_TRUE(first_status_.may_have_connection);
}

}  // namespace
}  // namespace suvi

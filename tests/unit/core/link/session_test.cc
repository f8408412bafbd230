#include "core/link/session.h"

#include <gtest/gtest.h>

#include "test_context.h"

namespace suvi {
namespace {

class SessionTest : public testing::Test {
 protected:
  static void SendHello(Session& sender, Session& receiver) {
    if (const auto hello = sender.PollHello(true)) {
      ASSERT_TRUE(receiver.HandleHello(*hello));
    }
  }

  void Connect() {
    for (int round = 0; round < 2; ++round) {
      SendHello(first_, second_);
      SendHello(second_, first_);
    }
    ASSERT_TRUE(first_.HandleToken(second_.send_token()));
    ASSERT_TRUE(second_.HandleToken(first_.send_token()));
  }

  TestContext first_switch_{MakeTestConfig(0), 1};
  TestContext second_switch_{MakeTestConfig(1), 2};
  Session first_{first_switch_.context, 1};
  Session second_{second_switch_.context, 0};
};

TEST_F(SessionTest, OneDirectionIsNotEnough) {
  for (int round = 0; round < 5; ++round) SendHello(first_, second_);
  EXPECT_FALSE(first_.is_up());
  EXPECT_FALSE(second_.is_up());
}

TEST_F(SessionTest, OneHelloTellsNeighborOfFailure) {
  Connect();
  first_.Renew();
  SendHello(first_, second_);
  EXPECT_FALSE(second_.is_up());
}

TEST_F(SessionTest, RejectsReflectedAndEarlierTokens) {
  Connect();
  const uint64_t old_token = first_.send_token();
  EXPECT_FALSE(first_.HandleToken(old_token));
  first_.Renew();
  Connect();
  EXPECT_FALSE(second_.HandleToken(old_token));
}

TEST_F(SessionTest, RejectsAnotherKey) {
  SwitchConfig config = MakeTestConfig(1);
  config.key[0] = 1;
  TestContext other_switch(config);
  Session other(other_switch.context, 0);
  EXPECT_FALSE(first_.HandleHello(other.PollHello(true).value()));
}

}  // namespace
}  // namespace suvi

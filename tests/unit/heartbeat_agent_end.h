// A HeartbeatAgent with one link and a session, whose datagrams a test carries.
#pragma once

#include "core/link/heartbeat_agent.h"
#include "test_context.h"

namespace suvi {

struct AgentEnd : HeartbeatPorts {
  AgentEnd(SwitchId id, TimePoint now)
      : config(MakeTestConfig(id)), state(config), agent(config, state, *this, id, now) {
    state.links[0].session_tag.Set(1);
  }

  [[nodiscard]] bool IsSwitchHung() override { return false; }
  [[nodiscard]] bool HasSendBacklog(PortIndex /*port*/) const override { return false; }
  [[nodiscard]] Rate GetLinkRate(PortIndex port) const override { return config.ports[port].rate; }
  void SendHeartbeat(PortIndex port, const HeartbeatBytes& bytes, size_t /*copy_count*/) override {
    if (port == 0) datagrams.push_back(bytes);
  }

  const SwitchConfig config;
  HeartbeatState state;
  HeartbeatAgent agent;
  std::vector<HeartbeatBytes> datagrams;
};

}  // namespace suvi

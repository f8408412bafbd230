// Two heartbeat agents, of which one is late. The input edits, repeats and delays their datagrams.
// No edit may make a proof that is newer than the last heartbeat of its receiver.
#include <cstdlib>

#include "heartbeat_agent_end.h"

namespace suvi {
namespace {

void RunAgent(ByteReader& input, const AgentEnd& sender, AgentEnd& receiver, TimePoint now) {
  receiver.agent.BeginRun(now);
  const LinkHeartbeatState& link = receiver.state.links[0];
  if (!sender.datagrams.empty()) {
    const HeartbeatBytes& original =
        sender.datagrams.rbegin()[input.Read<uint8_t>() % sender.datagrams.size()];
    std::vector<uint8_t> bytes(original.begin(), original.end());
    const size_t offset = input.Read<uint8_t>();
    if (offset < bytes.size()) bytes[offset] ^= input.Read<uint8_t>();
    if (offset >= 192) bytes.resize(offset - 192);
    const TimePoint arrival_time = link.arrival_time.Get();
    receiver.agent.HandleDatagram(0, bytes, now);
    if (!std::ranges::equal(bytes, original) && link.arrival_time.Get() != arrival_time) abort();
  }
  if (link.answer_time.Get() >= now || link.proof_time.Get() > now) abort();
  if (receiver.agent.FinishRun() <= now) abort();
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  ByteReader input({data, size});
  TimePoint now(std::chrono::seconds(1000));
  AgentEnd left(0, now);
  AgentEnd right(1, now);
  const Duration period = left.config.probe_period();
  left.state.late_time.Set(now + 2 * period);
  while (!input.rest().empty()) {
    now += period * (1 + input.Read<uint8_t>()) / 32;
    RunAgent(input, left, right, now);
    RunAgent(input, right, left, now);
  }
  return 0;
}

}  // namespace suvi

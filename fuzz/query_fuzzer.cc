// The parsers of queries: records at a switch and at the command, questions, answers and snapshots.
#include <nlohmann/json.hpp>

#include "core/switch/query_relay.h"
#include "daemon/control/query_messages.h"
#include "emulation/shared_state.h"
#include "fuzz_support.h"
#include "management/query/query_exchange.h"
#include "management/topology/clos.h"
#include "management/topology/resolve.h"

namespace suvi {
namespace {

Topology BuildTopology() {
  Topology topology = BuildClos({2, 2, 2, 2, 2, Rate::FromBitsPerSecond(1e6)});
  topology.settings.probe_period = std::chrono::milliseconds(1);
  return topology;
}

// Random bytes would seldom get beyond the first fields.
std::vector<uint8_t> EditBytes(std::vector<uint8_t> bytes, ByteReader& input) {
  for (int count = input.Read<uint8_t>() % 4; count > 0; --count) {
    const size_t offset = input.Read<uint16_t>() % bytes.size();
    bytes[offset] = input.Read<uint8_t>();
  }
  return bytes;
}

class CheckedLinks : public QueryLinks {
  bool SendQueryRecord(SwitchLabel neighbor, Bytes record) override {
    AbortUnless(ParseQueryRecord(record).has_value());
    return neighbor % 2 == 0;
  }
  [[nodiscard]] std::vector<SwitchLabel> ListDownNeighbors() const override { return {1}; }
};

void FuzzRelay(Bytes bytes, ByteReader input) {
  if (const std::optional<QueryRecord> record = ParseQueryRecord(bytes))
    AbortUnless(std::ranges::equal(FormatQueryRecord(*record), bytes));
  CheckedLinks links;
  QueryRelay relay(/*label=*/0, links);
  relay.HandleRecord(bytes);
  for (int count = 0; count < 8; ++count) {
    relay.HandleRecord(
        EditBytes(FormatQueryRecord({.kind = QueryKind(count % 3),
                                     .hop_index = 1,
                                     .route = std::vector<SwitchLabel>(2 + count % 2)}),
                  input));
  }
  relay.Serve(
      TimePoint(std::chrono::seconds(1)),
      [&](Bytes) { return std::vector<uint8_t>(input.Read<uint16_t>()); },
      [](uint32_t, Bytes record) { AbortUnless(ParseQueryRecord(record).has_value()); });
}

// Whatever the responses are, the exchange ends.
void FuzzExchange(ByteReader input) {
  static const Topology topology = BuildTopology();
  static const SwitchLabels labels(topology);
  QueryExchange exchange(topology, labels, /*seed=*/1);
  exchange.SetGateway(0, true);
  TimePoint now;
  exchange.Begin({{1, {}, false}, {2, {}, false}, {3, {}, false}}, now);
  for (int step = 0; !exchange.is_finished(); ++step, now += std::chrono::milliseconds(200)) {
    AbortUnless(step < 100000);
    std::vector<QueryRecord> records;
    exchange.Poll(now, [&](SwitchId, Bytes bytes) { records.push_back(*ParseQueryRecord(bytes)); });
    for (QueryRecord& record : records) {
      if (input.rest().empty()) break;
      const auto choice = input.Read<uint8_t>();
      record.kind = choice % 4 == 0 ? QueryKind::kDeadEnd : QueryKind::kAnswer;
      record.answer_size = (choice / 4 % 8 + 1) * kQueryPieceSize;
      record.payload.resize(record.kind == QueryKind::kAnswer ? kQueryPieceSize : 0);
      if (record.kind == QueryKind::kDeadEnd) record.route.pop_back();
      exchange.HandleRecord(EditBytes(FormatQueryRecord(record), input), now);
    }
  }
}

void ParseOrRefuse(Bytes answer) try {
  const SwitchReport report = ParseReportAnswer(answer);
  const SharedState state(report.state.bytes());
  AbortUnless(state.port_count() <= kMaxLinksPerSwitch);
  const std::vector<uint8_t> snapshot = state.FormatSnapshot({}, /*has_events=*/true);
  const MemoryMap memory = MemoryMap::CreateAnonymous(SharedState::GetSnapshotMemorySize());
  AbortUnless(SharedState::ParseSnapshot(snapshot, memory.bytes()).FormatSnapshot({}, true) ==
              snapshot);
} catch (const OperationError&) {
  // The answer is malformed.
}

std::vector<uint8_t> BuildValidAnswer() {
  const SwitchConfig config{.ports = std::vector<PortConfig>(2)};
  const MemoryMap memory = MemoryMap::CreateAnonymous(SharedState::GetSize(config));
  const SharedState state = SharedState::Initialize(memory.bytes(), config);
  state.counters().events.Append({.time = TimePoint(Duration(1))});
  state.counters().mismatches.Append({.setting = {'k'}});
  return nlohmann::json::to_msgpack(
      {{"time", {1, 2}},
       {"process", {0, 1}},
       {"actions", {"{}"}},
       {"state", nlohmann::json::binary(state.FormatSnapshot({}, /*has_events=*/true))}});
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const std::vector<uint8_t> valid_answer = BuildValidAnswer();
  const Bytes bytes(data, size);
  ByteReader input(bytes);
  FuzzRelay(bytes, input);
  FuzzExchange(input);
  ParseOrRefuse(bytes);
  ParseOrRefuse(EditBytes(valid_answer, input));
  const auto answer_request = [](const nlohmann::json& request) { return request; };
  const SwitchConfig config{.name = "tor"};
  for (const std::vector<uint8_t>& question :
       {std::vector(data, data + size),
        EditBytes(FormatReportQuestion("tor", config.endpoint.address, 0, {}), input),
        EditBytes(FormatRequestQuestion("tor", config.endpoint.address, 0, {{"a", 1}}), input)}) {
    AbortUnless(AnswerQuestion(question, "/nonexistent", config, answer_request).size() <=
                kMaxAnswerSize);
  }
  return 0;
}

}  // namespace suvi

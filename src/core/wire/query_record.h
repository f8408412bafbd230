// A query: a read-only question from a command to a switch of another machine, or its response.
// It has the type of a probe and kQueryFlag, so the path of routed records never tests for it.
//
//   flags_and_type:1 size:2 kind:1 hop_index:2 client_id:4 request_id:4 route_size:2 route:2...
//   kRequest  ... offset:4 question
//   kAnswer   ... down_count:1 down:2... offset:4 answer_size:4 answer_hash:4 piece
//   kDeadEnd  ... down_count:1 down:2...
//
// The route begins at the switch that serves the command. A request moves toward its end, and a
// response toward its beginning; `hop_index` is that of the receiver. The route of a response ends
// at its sender, and `down` lists the neighbors to which that switch has no working link.
#pragma once

#include <vector>

#include "core/wire/probe_record.h"

namespace suvi {

// With its header, a piece fits one sealed datagram at an MTU of 1,500.
inline constexpr size_t kQueryPieceSize = 1280;
inline constexpr size_t kMaxQuestionSize = 4096;
inline constexpr size_t kMaxAnswerSize = 128 << 10;
inline constexpr size_t kMaxQueryRouteSize = 1024;

enum class QueryKind : uint8_t { kRequest, kAnswer, kDeadEnd };

struct QueryRecord {
  QueryKind kind = QueryKind::kRequest;
  uint16_t hop_index = 0;
  // Random for each command.
  uint32_t client_id = 0;
  uint32_t request_id = 0;
  std::vector<SwitchLabel> route;
  std::vector<SwitchLabel> down_neighbors;
  // Of the piece in the answer, a multiple of kQueryPieceSize.
  uint32_t offset = 0;
  uint32_t answer_size = 0;
  // Pieces belong together only if their hashes are equal.
  uint32_t answer_hash = 0;
  // The question or the piece.
  std::vector<uint8_t> payload;
};

std::vector<uint8_t> FormatQueryRecord(const QueryRecord& record);
// Refuses a piece that is not exactly the part of its answer at `offset`.
std::optional<QueryRecord> ParseQueryRecord(Bytes bytes);

}  // namespace suvi

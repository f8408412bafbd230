#pragma once

#include <optional>

#include "base/topology_revision.h"
#include "core/config/switch_config.h"
#include "core/wire/datagram.h"

namespace suvi {

// What the two ends of a link must agree on before they start a session: the wire version, the key,
// and the few values without which they would misread each other's records. A hello carries those
// values as text, each followed by a zero byte. Everything else may differ, so that a fabric can be
// reconfigured one machine at a time.
//
// Records name a rack by its position, so one end's list of racks must be a prefix of the other's.
// Two pairs of rack_count:2 hash:4 follow the text. The first covers the sender's whole list, and
// the end with the longer list checks it. The second covers the count that the sender last refused,
// so that the other end can name the mismatch too. Last is the topology's generation:4, unless it
// is zero like the padding. It may differ, and tells which end of a mismatch has the older file.
// Only a *move notice* continues, with the receiver's Placement: generation:4 address:4.
class LinkTerms {
 public:
  struct Refusal {
    IgnoreReason reason;
    LinkMismatch mismatch;
    // Only of a move notice.
    Placement placement;
  };

  // `config` and `revision` must outlive the object.
  LinkTerms(const SwitchConfig& config, PortIndex port, const SharedRevision* revision = nullptr)
      : config_(config), port_(port), revision_(revision) {}

  // Returns an authenticated hello of at least `min_size` bytes.
  [[nodiscard]] std::vector<uint8_t> BuildHello(const HelloNonces& nonces, size_t min_size,
                                                Placement receiver = {}) const;
  // Returns the first disagreement, or nothing if `hello` is authentic and acceptable.
  [[nodiscard]] std::optional<Refusal> CheckHello(const Hello& hello);

 private:
  [[nodiscard]] uint32_t GetGeneration() const {
    return revision_ != nullptr ? revision_->Get().generation : 0;
  }

  const SwitchConfig& config_;
  PortIndex port_;
  const SharedRevision* revision_;
  size_t refused_rack_count_ = 0;
};

// `datagram` has come from `source`, at which `config` has no neighbor. If it is the hello of a
// neighbor that has moved away from there, returns the reply that tells it so. `flooded_moves` are
// those of the map, which are all that a switch knows if it has started after the move.
std::optional<std::vector<uint8_t>> BuildMoveNotice(const SwitchConfig& config,
                                                    const SharedRevision& revision, Bytes datagram,
                                                    MachineAddress source,
                                                    std::span<const SwitchMove> flooded_moves = {});

// Returns why the link on `port` has no session although its neighbor runs, or an empty string.
// For example "host_mtu differs: 1500 here, 9000 at agg-0-1".
std::string DescribeLinkRefusal(const SwitchCounters& counters, PortIndex port,
                                std::string_view neighbor_name);

}  // namespace suvi

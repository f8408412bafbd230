#pragma once

#include <memory>
#include <optional>

#include "core/config/switch_config.h"
#include "core/link/aes_gcm.h"
#include "core/wire/datagram.h"

namespace suvi {

// What a datagram's authenticator is.
enum class Protection : uint8_t {
  kToken,     // Within one machine: 6 bytes that identify the session and cover nothing.
  kChecksum,  // Between machines without a key: XXH3-64 of the datagram, seeded by the session.
  kSealed,    // Between machines: part of the nonce and the tag of AES-256-GCM, which encrypts.
};

Protection SelectProtection(const SwitchConfig& config, PortIndex port);

// Unique to one direction of one session.
using SessionSecret = std::array<uint8_t, 32>;

// Writes or checks the headers of one direction of a link; see journal/link-sessions.md.
class DatagramProtector {
 public:
  // A cipher key serves this many sequences of each kind: Both ends derive it from the sequence,
  // so a key change needs no message.
  static constexpr uint64_t kSequencesPerKey = 1 << 22;

  DatagramProtector(Protection protection, PortIndex receiver_port)
      : protection_(protection), receiver_port_(receiver_port) {}

  [[nodiscard]] Protection protection() const { return protection_; }
  [[nodiscard]] size_t header_size() const {
    if (protection_ == Protection::kToken) return kDatagramHeaderSize;
    return protection_ == Protection::kSealed ? kSealedHeaderSize
                                              : kFixedHeaderSize + sizeof(uint64_t);
  }
  [[nodiscard]] uint8_t session_hint() const { return session_hint_; }
  // Converts between the low 32 bits of a sequence and their value on the wire. Under another
  // session's mask they are random, which identifies its datagrams although the hints are equal.
  [[nodiscard]] uint32_t MaskSequence(uint64_t sequence) const {
    return static_cast<uint32_t>(sequence) ^ sequence_mask_;
  }

  void StartSession(const SessionSecret& secret);

  // Writes header_size() bytes. Under kToken the datagram is then complete.
  void WriteHeader(DatagramKind kind, uint64_t sequence, uint16_t continuation_size,
                   uint8_t* destination) const;
  // Fills in the authenticator, and encrypts in place. The cipher's nonce is the kind, the sequence
  // and a keyed hash of the datagram. So if a sequence repeats, as in two copies of a memory
  // snapshot, an observer learns only whether the two datagrams are identical.
  void Protect(uint64_t sequence, MutableBytes datagram);
  // Returns the payload if the authenticator is valid. It lies in `datagram` or in `buffer`.
  std::optional<Bytes> Open(uint64_t sequence, Bytes datagram, std::vector<uint8_t>& buffer);
  // What a failure of Open is counted as.
  [[nodiscard]] IgnoreReason GetFailureReason() const;

 private:
  [[nodiscard]] uint64_t ComputeDatagramChecksum(uint64_t sequence, Bytes datagram) const;
  void SelectKey(uint64_t sequence);
  void WriteSyntheticNonce(MutableBytes datagram) const;

  Protection protection_;
  PortIndex receiver_port_;
  uint8_t session_hint_ = 0;
  // Zero under kToken, which identifies the session by itself.
  uint32_t sequence_mask_ = 0;
  SessionSecret secret_{};
  std::unique_ptr<AesGcm> cipher_;
  std::array<uint8_t, 16> nonce_key_{};
  // sequence / kSequencesPerKey of those two.
  std::optional<uint64_t> key_index_;
};

}  // namespace suvi

#pragma once

#include <memory>
#include <optional>

#include "core/config/switch_config.h"
#include "core/wire/datagram.h"

struct gcry_cipher_handle;

namespace suvi {

// What a datagram's authenticator is.
enum class Protection : uint8_t {
  kToken,     // Within one machine: 6 bytes that identify the session and cover nothing.
  kChecksum,  // Between machines without a key: XXH3-64 of the datagram, seeded by the session.
  kSealed,    // Between machines: the tag of AES-256-GCM-SIV (RFC 8452), which also encrypts.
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
  [[nodiscard]] uint8_t session_hint() const { return secret_.back() % kSessionHintCount; }

  void StartSession(const SessionSecret& secret);

  // Writes header_size() bytes. Under kToken the datagram is then complete.
  void WriteHeader(DatagramKind kind, uint64_t sequence, uint16_t continuation_size,
                   uint8_t* destination) const;
  // Fills in the authenticator, and encrypts in place. The kind and the sequence form the cipher's
  // nonce. If it repeats, as in two copies of a memory snapshot, an observer learns only whether
  // the two datagrams are identical.
  void Protect(uint64_t sequence, MutableBytes datagram);
  // Returns the payload if the authenticator is valid. It lies in `datagram` or in `buffer`.
  std::optional<Bytes> Open(uint64_t sequence, Bytes datagram, std::vector<uint8_t>& buffer);
  // What a failure of Open is counted as.
  [[nodiscard]] IgnoreReason GetFailureReason() const;

 private:
  struct CipherDeleter {
    void operator()(gcry_cipher_handle* cipher) const;
  };

  [[nodiscard]] uint64_t ComputeDatagramChecksum(uint64_t sequence, Bytes datagram) const;
  // Returns the cipher with the key, nonce and associated data of this datagram.
  gcry_cipher_handle* PrepareCipher(uint64_t sequence, Bytes datagram);

  Protection protection_;
  PortIndex receiver_port_;
  SessionSecret secret_{};
  std::unique_ptr<gcry_cipher_handle, CipherDeleter> cipher_;
  // sequence / kSequencesPerKey of the key that cipher_ holds.
  std::optional<uint64_t> key_index_;
};

}  // namespace suvi

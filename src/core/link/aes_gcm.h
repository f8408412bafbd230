#pragma once

#include <array>
#include <memory>

#include "base/units.h"

namespace suvi {

// AES-256-GCM (NIST SP 800-38D) under one key. Every implementation gives the same bytes.
class AesGcm {
 public:
  using Key = std::array<uint8_t, 32>;
  using Nonce = std::array<uint8_t, 12>;
  using Tag = std::array<uint8_t, 16>;

  // Takes intel-ipsec-mb where the build and the processor have it; see journal/sealing.md.
  static std::unique_ptr<AesGcm> Create(const Key& key);
  // Takes libgcrypt.
  static std::unique_ptr<AesGcm> CreatePortable(const Key& key);

  virtual ~AesGcm() = default;

  virtual Tag Encrypt(const Nonce& nonce, Bytes associated_data, MutableBytes text) = 0;
  // Writes ciphertext.size() bytes to `plaintext`. They are valid only if the result equals the
  // sender's tag.
  virtual Tag Decrypt(const Nonce& nonce, Bytes associated_data, Bytes ciphertext,
                      uint8_t* plaintext) = 0;
};

}  // namespace suvi
